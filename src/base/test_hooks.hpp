// Coverage probes and rule switches for the simulator. Both compile to nothing in the product.
#pragma once

#include <string_view>

#ifdef SYMBLOCK_TEST_HOOKS
#include <cstdint>
#include <map>
#endif

namespace symblock {

#ifdef SYMBLOCK_TEST_HOOKS
struct TestHooks {
  std::map<std::string_view, uint64_t> probe_counts;
  std::string_view disabled_rule;
};

inline thread_local TestHooks test_hooks;
// A second disabled rule, with which a test produces the state of an earlier release.
inline thread_local std::string_view missing_rule;
// A third one, which would otherwise hide that the first is disabled.
inline thread_local std::string_view masking_rule;

// Counts one execution of a rare branch. `name` is a string literal.
inline void record_probe(std::string_view name) { ++test_hooks.probe_counts[name]; }

// Guards a safety rule, so that a test can show that the promises fail without it.
inline bool is_rule_enabled(std::string_view name) {
  return name != test_hooks.disabled_rule && name != missing_rule && name != masking_rule;
}
#else
constexpr void record_probe(std::string_view /*name*/) {}
constexpr bool is_rule_enabled(std::string_view /*name*/) { return true; }
#endif

}  // namespace symblock
