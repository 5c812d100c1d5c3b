# The web console

The cluster had commands, an API and a Grafana dashboard, but nothing that shows without setup whether the data is safe, whether the load is even and who is slow.
The API process serves the console, so it has no authority and no state of its own.

## Where the files come from

| Option | Result |
|---|---|
| Read them from `/usr/share` or the checkout | Needs a search path for each of the build directory, the package and an extracted package, and the files can be of another version than the API. |
| **Compile them into the program** | Chosen. One table of about 300 KB, of which Chart.js is 200 KB. A request's path never reaches the file system. A fix of Chart.js needs a rebuild. |

CMake writes the table at configuration and not in a build step, because `make lint` runs clang-tidy without building.

## Nothing but the login page without a token

A browser adds no `Authorization` header to the request for a module.

| Option | Result |
|---|---|
| Serve all scripts to anyone | They hold no data, but it breaks the rule. |
| Fetch with the header, and import from `blob:` URLs | Relative imports fail, and the policy would have to allow `blob:` scripts. |
| A session cookie for everything | Needs state or a shared signing key in the API processes, and a defense against forged requests. |
| **The token in a cookie, only while the modules load** | Chosen. It is valid only below `/console/`, so no route can be called with it. A Web Lock keeps one tab from deleting it while another loads. |

## Rates

`symblock top` reads the counters twice, a second apart. As a route, that would occupy one of 32 workers for each open tab. `/v1/load` returns the counters with each
node's incarnation, and the browser subtracts. So the history of rates is the tab's, and that of the capacity the browser's. A history in the cluster would need a
replicated time series store, which Prometheus already is.

## Guards

The console does not predict a guard. It sends the request without overrides, and turns the `parameters` of a refusal into checkboxes. So it cannot skip a guard
that is added later. Editing a field removes the checkboxes, because a growth to 2 TiB that was confirmed is no confirmation of 3 TiB.

## What the first version got wrong

- The API answers a repeated creation with 200 and the earlier object, which suits scripts. The console reported success, so a user could take last week's snapshot
  for a new one. It now requires 201.
- The status expired by its age alone. A browser delays the timers of a hidden tab, so returning to it would have logged an outage. Age now only hides the status, and an
  outage needs a request that has failed or is late.
- The test trusted the server's public key, and failed after a restart of the API, which generates a new one. It now imports `api-ca.crt`, which also shows that Chromium
  accepts that authority.
- With six controllers under light load, a crash was repaired between two polls a second apart. The overview therefore lists events, and the test uses two controllers, so that the
  repair waits for the restart.
- `used_bytes` rose from 190 to about 205 MiB during a rebuild, which the trend took for growth. No sample is taken while a pool replica is missing.
