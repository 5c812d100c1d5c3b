#include "http/api_service.hpp"

#include <absl/strings/match.h>

#include <cstdlib>
#include <list>

#include "base/identifier.hpp"
#include "http/api_route.hpp"
#include "http/console_files.hpp"
#include "management/command_error.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxWorkerCount = 32;
constexpr size_t kMaxWorkerConnectionCount = 4;
constexpr Duration kExitTimeout = std::chrono::seconds(15);
constexpr Duration kConnectionIdleTimeout = std::chrono::seconds(10);

HttpResponse make_unauthenticated_response(std::string_view message) {
  HttpResponse response = make_error_response(401, "unauthenticated", message);
  response.headers["WWW-Authenticate"] = "Bearer";
  return response;
}

unsigned get_http_status(const std::string& error_code) {
  static const std::map<std::string, unsigned> statuses{
      {"invalid_argument", 400}, {"usage", 400},    {"permission_denied", 403},
      {"not_found", 404},        {"conflict", 409}, {"already_exists", 409},
      {"in_use", 409},           {"timeout", 504},  {"confirmation_required", 409},
      {"unavailable", 503},      {"no_space", 507}};
  const auto status = statuses.find(error_code);
  return status != statuses.end() ? status->second : 500;
}

// A guard's option --accept-data-loss is the parameter accept_data_loss.
HttpResponse make_exception_response(const std::exception& exception) {
  Json error = describe_error(exception);
  for (std::string option : error.value("options", std::vector<std::string>())) {
    std::ranges::replace(option.erase(0, 2), '-', '_');
    error["parameters"].push_back(option);
  }
  error.erase("options");
  return {get_http_status(error["code"]), format_json({{"error", error}})};
}

HttpResponse call_route(const HttpRequest& request, ClusterConnection& connection,
                        const std::vector<std::string>& warnings) {
  if (std::optional<HttpResponse> file = find_console_file(request)) return std::move(*file);
  const std::string_view target = request.target;
  const std::string_view path = request.get_path();
  const std::string_view query = target.substr(std::min(path.size() + 1, target.size()));
  std::vector<std::string_view> methods;
  for (const ApiRoute& route : get_api_routes()) {
    if (!match_path(route, path)) continue;
    methods.push_back(route.method);
    if (route.method != request.method) continue;
    ApiCall call{connection, parse_arguments(route, path, query, request.body)};
    connection.set_expected_objects(list_expected_objects(route, call.arguments));
    Json result = route.handle_call(call);
    if (!warnings.empty()) {
      for (const std::string& warning : warnings) result["warnings"].push_back(warning);
    }
    return {call.has_created ? 201U : 200U, format_json(result)};
  }
  if (methods.empty()) {
    throw CommandError(ENOENT, "no route has the path {:?}; see /v1/openapi.json", path);
  }
  const std::string allowed = fmt::format("{}", fmt::join(methods, ", "));
  HttpResponse response =
      make_error_response(405, "invalid_argument", "this path allows only " + allowed);
  response.headers["Allow"] = allowed;
  return response;
}

}  // namespace

// Keeps the connections of its recent callers.
class ApiService::Worker {
 public:
  explicit Worker(ApiService& service) : service_(service) {}

  HttpResponse execute_job(const Job& job) {
    warnings_.clear();
    try {
      ClusterConnection& connection = get_connection(job.credential);
      // Only a controller can verify the key, and it may have been deleted since the last request.
      if (const Result<void> verified = connection.verify_credential(); !verified) {
        connections_.pop_front();
        if (verified.error().code == EACCES) {
          return make_unauthenticated_response(
              "the token is wrong, or its administrator was deleted");
        }
        return make_error_response(503, "unavailable",
                                   "no controller has verified the token in time");
      }
      return call_route(job.request, connection, warnings_);
    } catch (const std::exception& exception) {
      // An operation that has ended early may have left requests, which would be sent again.
      if (!connections_.empty() && connections_.front().has_pending_requests()) {
        connections_.pop_front();
      }
      return make_exception_response(exception);
    }
  }

  [[nodiscard]] bool has_connections() const { return !connections_.empty(); }
  void close_connections() { connections_.clear(); }

 private:
  ClusterConnection& get_connection(const Credential& credential) {
    const auto found = std::ranges::find_if(connections_, [&](const ClusterConnection& connection) {
      const Credential& known = connection.get_config().credential;
      return known.administrator_id == credential.administrator_id &&
             are_secrets_equal(known.key, credential.key);
    });
    if (found != connections_.end()) {
      connections_.splice(connections_.begin(), connections_, found);
      return connections_.front();
    }
    if (connections_.size() == kMaxWorkerConnectionCount) connections_.pop_back();
    ClientConfig config = service_.config_;
    config.credential = credential;
    return connections_.emplace_front(config, std::bind_front(&Worker::handle_notice, this),
                                      service_.group_);
  }

  void handle_notice(NoticeKind kind, std::string_view text) {
    if (kind == NoticeKind::kWarning) warnings_.emplace_back(text);
  }

  ApiService& service_;
  std::list<ClusterConnection> connections_;  // The most recently used is the first.
  std::vector<std::string> warnings_;
};

ApiService::ApiService(uint64_t cluster_id, std::vector<Endpoint> controller_endpoints)
    : config_{.cluster_id = cluster_id,
              .host_name = "api",
              .controller_endpoints = std::move(controller_endpoints)} {
  group_->first_choice = generate_identifier();
}

void ApiService::handle_request(HttpRequest request, HttpResponder respond) {
  if (std::optional<HttpResponse> file = find_login_file(request)) return respond(std::move(*file));
  constexpr std::string_view kScheme = "Bearer ";
  const std::optional<Credential> credential =
      parse_token(absl::StartsWithIgnoreCase(request.authorization, std::string(kScheme))
                      ? request.authorization.substr(kScheme.size())
                      : get_console_cookie_token(request));
  if (!credential) {
    return respond(make_unauthenticated_response(
        "expected the header 'Authorization: Bearer TOKEN'; 'symblock admin token' prints yours"));
  }
  const std::scoped_lock lock(mutex_);
  jobs_.push_back({std::move(request), *credential, std::move(respond)});
  job_condition_.notify_one();
  if (jobs_.size() + busy_worker_count_ <= workers_.size() || workers_.size() == kMaxWorkerCount)
    return;
  try {
    workers_.emplace_back([this] { run_worker(); });
  } catch (const std::system_error& error) {
    jobs_.back().respond(make_error_response(503, "unavailable", error.what()));
    jobs_.pop_back();
  }
}

// A rollback or a change of policy may wait without a timeout, and is safe to interrupt.
void ApiService::stop_handling() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  jobs_.clear();
  job_condition_.notify_all();
  if (!job_condition_.wait_for(lock, kExitTimeout, [this] { return busy_worker_count_ == 0; })) {
    fmt::print(stderr, "exiting with {} unfinished requests\n", busy_worker_count_);
    std::_Exit(EXIT_FAILURE);
  }
  lock.unlock();
  workers_.clear();
}

void ApiService::run_worker() {
  Worker worker(*this);
  const auto has_event = [this] { return is_stopping_ || !jobs_.empty(); };
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    if (jobs_.empty()) {
      if (!worker.has_connections()) {
        job_condition_.wait(lock, has_event);
      } else if (!job_condition_.wait_for(lock, kConnectionIdleTimeout, has_event)) {
        lock.unlock();
        worker.close_connections();
        lock.lock();
      }
      continue;
    }
    const Job job = std::move(jobs_.front());
    jobs_.pop_front();
    ++busy_worker_count_;
    lock.unlock();
    HttpResponse response = worker.execute_job(job);
    lock.lock();
    // Before the response, so that the client's next request starts no further worker.
    --busy_worker_count_;
    job.respond(std::move(response));
  }
  job_condition_.notify_all();
}

}  // namespace symblock
