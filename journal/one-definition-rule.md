# Detecting one-definition-rule violations

`src/cli` and `src/client` each defined `symblock::ClientOptions`. At `-O2` their members are inlined,
so no test failed. At `-O0` the linker keeps one copy, and the agent crashes.

| Option | Result |
|---|---|
| `-flto -Wodr` | Not built. It needs a whole-program link that ccache cannot reuse, and compares types, not function bodies. |
| A second build at `-O0` | Not built. It adds a full build, and finds a clash only if a test crashes on it. |
| Universal Ctags over the source | Chosen. 0.5 s. In the 0.1.0 source it reports `ClientOptions` and nothing else. |

`tools/check_definitions.py` compares types, functions and inline variables by qualified name. It does
not expand macros or aliases, so two functions whose parameter types are spelled differently pass. The
fuzzers are left out, because they replace functions at link time on purpose.
