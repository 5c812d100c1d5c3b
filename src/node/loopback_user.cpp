#include "node/loopback_user.hpp"

#include <arpa/inet.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <cerrno>

#include "base/file_descriptor.hpp"
#include "base/files.hpp"
#include "io/endpoint_text.hpp"

namespace symblock {
namespace {

template <typename Body>
struct NetlinkMessage {
  nlmsghdr header;
  Body body;
};

// See sock_diag(7).
Result<uid_t> get_socket_user(const Endpoint& source, const Endpoint& destination) {
  NetlinkMessage<inet_diag_req_v2> request{};
  request.header.nlmsg_len = sizeof request;
  request.header.nlmsg_type = SOCK_DIAG_BY_FAMILY;
  request.header.nlmsg_flags = NLM_F_REQUEST;
  const int family = source.host.find(':') == std::string::npos ? AF_INET : AF_INET6;
  request.body.sdiag_family = family;
  request.body.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.body.id;
  id.idiag_sport = htons(source.port);
  id.idiag_dport = htons(destination.port);
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;
  inet_pton(family, source.host.c_str(), id.idiag_src);
  inet_pton(family, destination.host.c_str(), id.idiag_dst);

  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  NetlinkMessage<inet_diag_msg> reply{};
  if (!netlink.is_open() || send(netlink.get(), &request, sizeof request, 0) < 0 ||
      recv(netlink.get(), &reply, sizeof reply, MSG_DONTWAIT) < 0) {
    return make_file_error("query", "NETLINK_SOCK_DIAG");
  }
  if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return make_error(ENOENT, "NETLINK_SOCK_DIAG finds no socket at {}",
                      format_endpoint_text(source));
  }
  // A socket that its process has closed reports user 0.
  if (reply.body.idiag_state != TCP_ESTABLISHED) {
    return make_error(ECONNRESET, "the client closed the connection");
  }
  return reply.body.idiag_uid;
}

}  // namespace

Result<void> check_loopback_user(const Endpoint& client, const Endpoint& server) {
  const bool is_wildcard = server.host == "0.0.0.0" || server.host == "::";
  const auto user = get_socket_user(client, {is_wildcard ? client.host : server.host, server.port});
  if (!user) return tl::unexpected(user.error());
  if (*user == 0 || *user == geteuid()) return {};
  return make_error(EACCES, "the client runs as user {}; expected root or user {}", *user,
                    geteuid());
}

}  // namespace symblock
