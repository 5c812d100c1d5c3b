#include "http/https_server.hpp"

#include <spdlog/spdlog.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include <list>
#include <sstream>
#include <thread>
#include <tuple>

#include "base/resource_shortage.hpp"
#include "io/endpoint_text.hpp"

namespace symblock {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;

constexpr size_t kMaxConnectionCount = 256;
constexpr uint32_t kMaxHeaderSize = 8 << 10;
constexpr size_t kMaxBodySize = size_t{1} << 20;
// For the handshake, and for a request from its first byte.
constexpr std::chrono::seconds kTransferTimeout{5};
// For the next request, and for the client to read a response.
constexpr std::chrono::seconds kIdleTimeout{60};
constexpr std::chrono::seconds kLingerTimeout{2};
constexpr std::chrono::milliseconds kAcceptRetryDelay{100};

// In the order of their last response, or else of their acceptance.
using ConnectionList = std::list<class HttpsConnection*>;

// Exists while it has an operation in progress, or the handler has its request.
class HttpsConnection : public std::enable_shared_from_this<HttpsConnection> {
 public:
  HttpsConnection(tcp::socket socket, asio::ssl::context& tls_context, HttpHandler& handler,
                  ConnectionList& connections)
      : stream_(std::move(socket), tls_context),
        timer_(stream_.get_executor()),
        handler_(handler),
        connections_(connections),
        position_(connections.insert(connections.end(), this)) {}
  ~HttpsConnection() { close_socket(); }

  void start_handshake() {
    set_timeout(kTransferTimeout);
    stream_.async_handshake(asio::ssl::stream_base::server,
                            bind_step(&HttpsConnection::handle_handshake));
  }

  [[nodiscard]] bool is_executing() const { return is_executing_; }

  void close_socket() {
    if (!get_socket().is_open()) return;
    connections_.erase(position_);
    beast::error_code ignored_error;
    std::ignore = get_socket().close(ignored_error);
  }

 private:
  // One type for all completions, so that each of Asio's operations is instantiated once.
  using Step = std::function<void(beast::error_code, size_t)>;
  struct Completion {
    void operator()(beast::error_code error, size_t size = 0) const { step(error, size); }

    Step step;
  };

  Completion bind_step(void (HttpsConnection::*method)(beast::error_code, size_t)) {
    return {[self = shared_from_this(), method](beast::error_code error, size_t size) {
      if (self->get_socket().is_open()) ((*self).*method)(error, size);
    }};
  }

  tcp::socket& get_socket() { return stream_.next_layer(); }

  // A cancellation has no effect between two operations, so it is repeated.
  void set_timeout(Duration timeout) {
    timer_.expires_after(timeout);
    timer_.async_wait([weak_self = weak_from_this()](beast::error_code error) {
      const auto self = weak_self.lock();
      if (error || !self || self->timer_.expiry() > std::chrono::steady_clock::now()) return;
      std::ignore = self->get_socket().cancel(error);
      self->set_timeout(std::chrono::milliseconds(1));
    });
  }

  void handle_handshake(beast::error_code error, size_t /*size*/) {
    if (!error) return await_request();
    if (ERR_GET_REASON(error.value()) != SSL_R_HTTP_REQUEST) return;
    encode_response(make_error_response(400, "invalid_argument", "this port expects https://"));
    asio::write(get_socket(), asio::buffer(output_), error);
    linger_before_close();
  }

  void await_request() {
    if (input_.size() != 0) return read_header({}, 0);
    set_timeout(kIdleTimeout);
    stream_.async_read_some(input_.prepare(kMaxHeaderSize),
                            bind_step(&HttpsConnection::read_header));
  }

  void read_header(beast::error_code error, size_t size) {
    if (error) return;
    input_.commit(size);
    keeps_alive_ = false;
    parser_.emplace();
    parser_->header_limit(kMaxHeaderSize);
    parser_->body_limit(kMaxBodySize);
    set_timeout(kTransferTimeout);
    http::async_read_header(stream_, input_, *parser_, bind_step(&HttpsConnection::handle_header));
  }

  void handle_header(beast::error_code error, size_t /*size*/) {
    if (!error && parser_->content_length().value_or(0) > kMaxBodySize) {
      error = http::error::body_limit;
    }
    if (error) return refuse_request(error);
    if (!beast::iequals(parser_->get()[http::field::expect], "100-continue")) {
      return read_body({}, 0);
    }
    output_ = "HTTP/1.1 100 Continue\r\n\r\n";
    asio::async_write(stream_, asio::buffer(output_), bind_step(&HttpsConnection::read_body));
  }

  void read_body(beast::error_code error, size_t /*size*/) {
    if (error) return;
    http::async_read(stream_, input_, *parser_, bind_step(&HttpsConnection::execute_request));
  }

  void execute_request(beast::error_code error, size_t /*size*/) {
    if (error) return refuse_request(error);
    timer_.expires_at(asio::steady_timer::time_point::max());
    is_executing_ = true;
    http::request<http::string_body> request = parser_->release();
    // The response to HEAD has a body too, which the client would take for the next response.
    keeps_alive_ = request.keep_alive() && request.method() != http::verb::head;
    handler_.handle_request(
        {std::string(request.method_string()), std::string(request.target()),
         std::string(request[http::field::authorization]),
         std::string(request[http::field::cookie]), std::move(request.body())},
        // The reference moves to the server's thread, which must be the one that destroys it.
        [self = shared_from_this(),
         executor = stream_.get_executor()](HttpResponse response) mutable {
          asio::post(executor, [self = std::move(self), response = std::move(response)] {
            self->send_response(response);
          });
        });
  }

  void refuse_request(beast::error_code error) {
    if (error == asio::error::operation_aborted) {
      send_response(make_error_response(
          408, "timeout",
          fmt::format("the request was incomplete after {} s", kTransferTimeout.count())));
    } else if (error == http::error::body_limit) {
      send_response(make_error_response(413, "invalid_argument",
                                        fmt::format("the body exceeds {} bytes", kMaxBodySize)));
    } else if (error == http::error::header_limit || error == http::error::buffer_overflow) {
      send_response(make_error_response(
          431, "invalid_argument", fmt::format("the header exceeds {} bytes", kMaxHeaderSize)));
    } else if (error.category() == make_error_code(http::error::bad_method).category()) {
      send_response(
          make_error_response(400, "invalid_argument", "malformed HTTP: " + error.message()));
    }
  }

  void encode_response(const HttpResponse& response) {
    http::response<http::empty_body> header(static_cast<http::status>(response.status), 11);
    header.set(http::field::content_type, "application/json");
    header.set(http::field::cache_control, "no-store");
    header.set("X-Content-Type-Options", "nosniff");
    for (const auto& [name, value] : response.headers) header.set(name, value);
    header.content_length(response.body.size());
    header.keep_alive(keeps_alive_);
    std::ostringstream text;
    text << header.base() << response.body;
    output_ = std::move(text).str();
  }

  void send_response(const HttpResponse& response) {
    is_executing_ = false;
    connections_.splice(connections_.end(), connections_, position_);
    encode_response(response);
    set_timeout(kIdleTimeout);
    asio::async_write(stream_, asio::buffer(output_), bind_step(&HttpsConnection::finish_response));
  }

  void finish_response(beast::error_code error, size_t /*size*/) {
    output_ = std::string();
    if (error) return;
    keeps_alive_ ? await_request() : linger_before_close();
  }

  // A close with unread input resets the connection, and the client would lose the response.
  void linger_before_close() {
    beast::error_code error;
    std::ignore = get_socket().shutdown(tcp::socket::shutdown_send, error);
    set_timeout(kLingerTimeout);
    input_.clear();
    discard_input(error, 0);
  }

  void discard_input(beast::error_code error, size_t /*size*/) {
    if (error) return;
    get_socket().async_read_some(input_.prepare(input_.max_size()),
                                 bind_step(&HttpsConnection::discard_input));
  }

  asio::ssl::stream<tcp::socket> stream_;
  asio::steady_timer timer_;
  HttpHandler& handler_;
  ConnectionList& connections_;
  ConnectionList::iterator position_;  // Valid while the socket is open.
  beast::flat_buffer input_{size_t{4} * kMaxHeaderSize};
  std::optional<http::request_parser<http::string_body>> parser_;
  std::string output_;
  bool keeps_alive_ = false;
  bool is_executing_ = false;
};

asio::ssl::context make_tls_context(const TlsIdentity& identity) {
  asio::ssl::context context(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  context.use_certificate_chain(asio::buffer(identity.certificate));
  context.use_private_key(asio::buffer(identity.private_key), asio::ssl::context::pem);
  if (SSL_CTX_check_private_key(context.native_handle()) != 1) {
    throw boost::system::system_error(static_cast<int>(ERR_get_error()),
                                      asio::error::get_ssl_category());
  }
  return context;
}

class HttpsServer final : public Registration {
 public:
  // Throws if it cannot listen.
  HttpsServer(const Endpoint& endpoint, const TlsIdentity& identity, HttpHandler& handler)
      : tls_context_(make_tls_context(identity)),
        handler_(handler),
        acceptor_(context_, {asio::ip::make_address(endpoint.host), endpoint.port}) {
    accept_connection();
    thread_ = std::thread([this] { context_.run(); });
  }

  ~HttpsServer() override {
    context_.stop();
    thread_.join();
    handler_.stop_handling();
  }

 private:
  void accept_connection() {
    acceptor_.async_accept([this](beast::error_code error, tcp::socket socket) {
      if (error) {
        report_resource_shortage(error.value(), "accept a connection for the API");
        retry_timer_.expires_after(kAcceptRetryDelay);
        return retry_timer_.async_wait([this](beast::error_code) { accept_connection(); });
      }
      std::ignore = socket.set_option(tcp::no_delay(true), error);
      if (try_free_connection()) {
        std::make_shared<HttpsConnection>(std::move(socket), tls_context_, handler_, connections_)
            ->start_handshake();
      }
      accept_connection();
    });
  }

  // At the limit, the connection that has waited longest for its client is closed, so silent
  // clients cannot lock others out.
  bool try_free_connection() {
    if (connections_.size() < kMaxConnectionCount) return true;
    const auto oldest = std::ranges::find(connections_, false, &HttpsConnection::is_executing);
    if (oldest == connections_.end()) return false;
    (*oldest)->close_socket();
    return true;
  }

  asio::ssl::context tls_context_;
  HttpHandler& handler_;
  ConnectionList connections_;
  asio::io_context context_;
  tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_{context_};
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<Registration>> start_https_server(const Endpoint& endpoint,
                                                         const TlsIdentity& identity,
                                                         HttpHandler& handler) {
  const std::string address = format_endpoint_text(endpoint);
  try {
    auto server = std::make_unique<HttpsServer>(endpoint, identity, handler);
    spdlog::info("serving the console at https://{0}/ and the API at https://{0}/v1", address);
    return server;
  } catch (const boost::system::system_error& exception) {
    if (exception.code().category() == asio::error::get_ssl_category()) {
      return make_error(EINVAL, "the certificate or its private key is invalid: {}",
                        exception.code().message());
    }
    const int code = exception.code().value();
    return make_error(code, "cannot listen on {}: {}", address, describe_system_error(code));
  }
}

}  // namespace symblock
