# The time that CI takes

## Problem

`.ci/run` should finish within 15 minutes on 32 cores, also after the code has grown by half. It
compiles everything twice (release, and with sanitizers) and runs clang-tidy on every file. These are
CPU seconds at about 50,000 lines, on a 32-vCPU VM with a load average above 50:

| Part | CPU seconds | Method |
|---|---|---|
| Release build | 1,000 | 17 of 170 files without ccache, extrapolated |
| Sanitizer build | 1,950 | 18 of 214 files without ccache, extrapolated |
| clang-tidy | 2,800 | All 238 files, before the checks below were turned off |

That is 3 minutes on 32 cores if it runs fully in parallel, so only changes without a drawback were
worth making.

## Options

| Option | Gain by itself | Chosen |
|---|---|---|
| Link with mold | `symblock` links in 0.2 s instead of 1.7 s, a test in 0.16 s instead of 0.7 s | Yes |
| Leave `symblock` and the benchmark programs out of the sanitizer build | 26 command-line files, of up to 36 s each | Yes: no test ran them |
| Turn off five clang-tidy checks | About 20% of the checks' time in two profiled files | Yes |
| Precompile CLI11, JSON, msgpack and spdlog | 15.1 s to 12.7 s for `volume_commands.cpp`, and 12 s to precompile | No |
| `-O1` in the sanitizer build | 22% to 33% of the compile time of three files | No |

The guess was that parsing third-party headers dominates. It does not: most of the time goes into
instantiating and optimizing templates, which a precompiled header does not save. `-O1` is the next
step if one is needed. Its cost is that the sanitizers no longer check code that is optimized like the
release; its effect on the simulator's speed was not measured.

clang-tidy has no dominant check. Each one visits every system header, and the slowest takes 7%.
