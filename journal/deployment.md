# Deployment: one cluster file, and etcd's first start

## Problem

An administrator must get from a list of machines to running services, add machines later, and
replace a machine without endangering etcd. No figures decided this; the failure cases did.

## The input of `init`

| Option | Verdict |
|---|---|
| An inventory file, from which the cluster file is generated | Rejected: two files describe the cluster, and an edit of the generated one is lost at the next run. |
| Machines as arguments; the cluster file is the only description | Chosen. `--update` appends text, so comments and edits stay, and bundles are a function of the file. |

Hosts first had bundles too. That would have given 600 hosts the cluster key, so a host now has only
its own client file, and the agent runs from that.

## etcd's first start

A member without data must form a cluster once, and must join an existing one ever after. Otherwise
a replaced machine votes under its old ID with an empty log.

| Option | Verdict |
|---|---|
| `--bootstrap` in the unit, or a marker in the bundle | Rejected: the bundle is also what replaces a machine. |
| Bootstrap when no peer answers | Rejected: a partition looks the same. |
| A file in `/run` that the next start deletes | Chosen. It is an explicit step, and survives neither a start nor a reboot. |

## Units

The instance name is the machine's and not the node's, because `After=` has no wildcards: with one
name, `symblock-controller@X` can order itself after `symblock-pool@X` and so drain before it stops.
Ports avoid 2379 and 2380, where Debian's `etcd-server` starts a service of its own at installation.
