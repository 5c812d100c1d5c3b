// Blocking requests to etcd's JSON gateway, over mutual TLS.
#pragma once

#include <curl/curl.h>
#include <nlohmann/json.hpp>

#include <cstdint>
#include <map>
#include <memory>
#include <stop_token>
#include <string>
#include <string_view>

#include "admin/etcd_member_status.hpp"
#include "base/result.hpp"
#include "base/types.hpp"
#include "config/cluster_config.hpp"
#include "security/certificates.hpp"

namespace symblock {

using Json = nlohmann::json;

std::string get_client_url(const EtcdConfig& member);
std::string get_peer_url(const EtcdConfig& member);
// Follows the member's name in etcd, which keeps it from joining another cluster on a reused port.
std::string get_member_name_suffix(const ClusterConfig& config);
// Returns etcd's names of the members.
std::map<std::string, std::string> get_names_by_peer_url(const ClusterConfig& config);
// A network that needs a long failure_timeout delays etcd's messages too. A new leader takes 1 to 2
// election timeouts, which by default lets a takeover end within 1 s.
std::chrono::milliseconds get_election_timeout(const ClusterConfig& config);

// Keeps one connection per member alive. For one thread at a time.
class EtcdGateway {
 public:
  // A stop request aborts the request in progress within a second.
  explicit EtcdGateway(const Credential& node_credential, std::stop_token stop_token = {});

  // Posts `request` to /v3/`method`, at most once, and returns the response object. The error code
  // is ECONNREFUSED if nothing was sent, and ENOENT if the server has no such method. After any
  // other error the request may take effect.
  Result<Json> post_request(const std::string& member_url, std::string_view method,
                            const Json& request, Duration timeout);
  // Returns the body of the response to a GET request, whatever its HTTP status.
  Result<std::string> fetch_text(const std::string& member_url, std::string_view path,
                                 Duration timeout) {
    return send_request(member_url, path, "", timeout);
  }
  // Posts make_linearizable_read().
  Result<Json> probe_quorum(const std::string& member_url, Duration timeout);

 private:
  // The method is POST, or GET if `body` is empty.
  Result<std::string> send_request(const std::string& member_url, std::string_view path,
                                   const std::string& body, Duration timeout);

  std::stop_token stop_token_;
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_;
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_;
};

// Returns a small request for kv/range, which only a member of a quorum answers.
Json make_linearizable_read();

// The gateway encodes keys and values in base64, and 64-bit integers as strings. It omits fields
// that have their default value.
std::string encode_base64(std::string_view bytes);
// Returns the field at the JSON pointer `path`, or null.
const Json& get_field(const Json& object, const std::string& path);
// Returns an empty string if the field is absent or not a string.
std::string get_string_field(const Json& object, const std::string& path);
// Returns an empty string if the field is absent or not base64.
std::string get_bytes_field(const Json& object, const std::string& path);

}  // namespace symblock
