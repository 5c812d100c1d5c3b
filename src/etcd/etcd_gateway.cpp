#include "etcd/etcd_gateway.hpp"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <cerrno>

#include "base/resource_shortage.hpp"
#include "io/endpoint_text.hpp"

namespace symblock {
namespace {

const Json kNull;

struct Transfer {
  const std::stop_token& stop_token;
  std::string response;
  bool was_sent = false;
  int socket_error = 0;
};

// libcurl discards the errno value of its own call.
curl_socket_t open_socket(Transfer* transfer, curlsocktype /*purpose*/, curl_sockaddr* address) {
  const int descriptor =
      socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol);
  if (descriptor < 0) transfer->socket_error = errno;
  return descriptor;
}

size_t append_response(char* data, size_t size, size_t count, Transfer* transfer) {
  transfer->response.append(data, size * count);
  return size * count;
}

// libcurl resends a request if a kept-alive connection breaks. That would report a committed
// compare-and-swap as a conflict.
int permit_single_send(Transfer* transfer, char* /*remote_address*/, char* /*local_address*/,
                       int /*remote_port*/, int /*local_port*/) {
  return std::exchange(transfer->was_sent, true) ? CURL_PREREQFUNC_ABORT : CURL_PREREQFUNC_OK;
}

int check_stop_request(Transfer* transfer, curl_off_t /*download_size*/, curl_off_t /*downloaded*/,
                       curl_off_t /*upload_size*/, curl_off_t /*uploaded*/) {
  return static_cast<int>(transfer->stop_token.stop_requested());
}

void configure_tls(CURL* handle, TlsIdentity identity) {
  const auto set_blob = [handle](CURLoption option, std::string& text) {
    curl_blob blob{text.data(), text.size(), CURL_BLOB_COPY};
    SYMBLOCK_CHECK(curl_easy_setopt(handle, option, &blob) == CURLE_OK);
  };
  set_blob(CURLOPT_CAINFO_BLOB, identity.authority_certificate);
  set_blob(CURLOPT_SSLCERT_BLOB, identity.certificate);
  set_blob(CURLOPT_SSLKEY_BLOB, identity.private_key);
  // The system's authorities are not trusted.
  curl_easy_setopt(handle, CURLOPT_CAINFO, nullptr);
  curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
}

}  // namespace

std::string get_client_url(const EtcdConfig& member) {
  return "https://" + format_endpoint_text({member.address, member.client_port});
}

std::string get_peer_url(const EtcdConfig& member) {
  return "https://" + format_endpoint_text({member.address, member.peer_port});
}

std::string get_member_name_suffix(const ClusterConfig& config) {
  return fmt::format("@{:016x}", config.cluster_id);
}

std::map<std::string, std::string> get_names_by_peer_url(const ClusterConfig& config) {
  std::map<std::string, std::string> names;
  for (const EtcdConfig& member : config.etcd_members) {
    names[get_peer_url(member)] = member.name + get_member_name_suffix(config);
  }
  return names;
}

std::chrono::milliseconds get_election_timeout(const ClusterConfig& config) {
  using std::chrono::milliseconds;
  return std::clamp(duration_cast<milliseconds>(config.failure_timeout * 3 / 5), milliseconds(300),
                    milliseconds(1800));
}

EtcdGateway::EtcdGateway(const Credential& node_credential, std::stop_token stop_token)
    : stop_token_(std::move(stop_token)),
      handle_(curl_easy_init(), curl_easy_cleanup),
      // The empty Expect header saves a round trip for large requests.
      headers_(curl_slist_append(curl_slist_append(nullptr, "Content-Type: application/json"),
                                 "Expect:"),
               curl_slist_free_all) {
  CURL* handle = handle_.get();
  SYMBLOCK_CHECK(handle != nullptr);
  curl_easy_setopt(handle, CURLOPT_PROXY, "");  // Ignores https_proxy.
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers_.get());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_response);
  curl_easy_setopt(handle, CURLOPT_OPENSOCKETFUNCTION, open_socket);
  curl_easy_setopt(handle, CURLOPT_PREREQFUNCTION, permit_single_send);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, check_stop_request);
  configure_tls(handle, issue_tls_identity(node_credential));
}

Result<std::string> EtcdGateway::send_request(const std::string& member_url, std::string_view path,
                                              const std::string& body, Duration timeout) {
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  Transfer transfer{.stop_token = stop_token_};
  CURL* handle = handle_.get();
  curl_easy_setopt(handle, CURLOPT_URL, fmt::format("{}/{}", member_url, path).c_str());
  curl_easy_setopt(handle, CURLOPT_POSTFIELDS, body.c_str());
  curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
  if (body.empty()) curl_easy_setopt(handle, CURLOPT_HTTPGET, 1L);
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, static_cast<long>(timeout_ms));
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &transfer);
  curl_easy_setopt(handle, CURLOPT_OPENSOCKETDATA, &transfer);
  curl_easy_setopt(handle, CURLOPT_PREREQDATA, &transfer);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &transfer);

  const CURLcode code = curl_easy_perform(handle);
  if (code == CURLE_OPERATION_TIMEDOUT) {
    return make_error(ETIMEDOUT, "etcd at {} did not answer within {} ms", member_url, timeout_ms);
  }
  if (code != CURLE_OK) {
    report_resource_shortage(transfer.socket_error, "connect to etcd at " + member_url);
    return make_error(transfer.was_sent ? ECONNRESET : ECONNREFUSED, "etcd at {}: {}", member_url,
                      transfer.socket_error != 0 ? describe_system_error(transfer.socket_error)
                                                 : curl_easy_strerror(code));
  }
  return std::move(transfer.response);
}

Result<Json> EtcdGateway::post_request(const std::string& member_url, std::string_view method,
                                       const Json& request, Duration timeout) {
  const auto text = send_request(member_url, fmt::format("v3/{}", method), request.dump(), timeout);
  if (!text) return tl::unexpected(text.error());
  long status = 0;
  curl_easy_getinfo(handle_.get(), CURLINFO_RESPONSE_CODE, &status);
  Json response = Json::parse(*text, nullptr, /*allow_exceptions=*/false);
  if (status != 200 || !get_field(response, "/header").is_object()) {
    return make_error(status == 404 ? ENOENT : EIO,
                      "etcd at {} answered {} with HTTP status {}: {:.200}", member_url, method,
                      status, *text);
  }
  return response;
}

Result<Json> EtcdGateway::probe_quorum(const std::string& member_url, Duration timeout) {
  return post_request(member_url, "kv/range", make_linearizable_read(), timeout);
}

Json make_linearizable_read() { return {{"key", encode_base64("/symblock")}}; }

std::string encode_base64(std::string_view bytes) {
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

const Json& get_field(const Json& object, const std::string& path) {
  const Json::json_pointer pointer(path);
  return object.contains(pointer) ? object[pointer] : kNull;
}

std::string get_string_field(const Json& object, const std::string& path) {
  const Json& field = get_field(object, path);
  return field.is_string() ? field.get<std::string>() : std::string();
}

std::string get_bytes_field(const Json& object, const std::string& path) {
  std::string bytes;
  absl::Base64Unescape(get_string_field(object, path), &bytes);
  return bytes;
}

}  // namespace symblock
