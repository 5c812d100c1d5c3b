#pragma once

#include <memory>
#include <optional>

#include "base/result.hpp"
#include "io/reactor.hpp"
#include "metrics/metric_families.hpp"

namespace symblock {

// Serves GET /metrics on threads of its own, until the result is destroyed. Returns null if there
// is no `endpoint`. The calling thread must have the termination signals blocked.
Result<std::unique_ptr<Registration>> start_metrics_server(const std::optional<Endpoint>& endpoint,
                                                           MetricSources sources);

}  // namespace symblock
