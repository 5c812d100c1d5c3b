// prometheus-cpp's own server is not used, because Debian builds it without IPv6.
#include "metrics/metrics_server.hpp"

#include <prometheus/text_serializer.h>
#include <spdlog/spdlog.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include <deque>
#include <thread>

#include "base/resource_shortage.hpp"
#include "io/endpoint_text.hpp"

namespace symblock {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;

constexpr size_t kConnectionCount = 4;
constexpr Duration kRequestTimeout = std::chrono::seconds(2);
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);

// Serves one connection after another, each with one request.
class ConnectionSlot {
 public:
  ConnectionSlot(tcp::acceptor& acceptor, const MetricSources& sources)
      : acceptor_(acceptor),
        sources_(sources),
        stream_(acceptor.get_executor()),
        retry_timer_(acceptor.get_executor()) {}

  void accept_connection() {
    stream_.close();
    acceptor_.async_accept(stream_.socket(), bind_step(&ConnectionSlot::read_request));
  }

 private:
  struct Step {
    void operator()(beast::error_code error, size_t /*size*/ = 0) const { (slot->*method)(error); }

    ConnectionSlot* slot;
    void (ConnectionSlot::*method)(beast::error_code);
  };

  Step bind_step(void (ConnectionSlot::*method)(beast::error_code)) { return {this, method}; }

  void read_request(beast::error_code error) {
    if (error) {
      report_resource_shortage(error.value(), "accept a connection for metrics");
      retry_timer_.expires_after(kAcceptRetryDelay);
      return retry_timer_.async_wait(bind_step(&ConnectionSlot::finish_connection));
    }
    input_.clear();
    request_ = {};
    stream_.expires_after(kRequestTimeout);
    http::async_read(stream_, input_, request_, bind_step(&ConnectionSlot::send_response));
  }

  void send_response(beast::error_code error) {
    if (error) return accept_connection();
    response_ = {http::status::ok, request_.version()};
    if (request_.target().substr(0, request_.target().find('?')) != "/metrics") {
      response_.result(http::status::not_found);
    } else if (request_.method() != http::verb::get) {
      response_.result(http::status::method_not_allowed);
      response_.set(http::field::allow, "GET");
    } else {
      response_.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
      response_.body() = prometheus::TextSerializer().Serialize(collect_metric_families(sources_));
    }
    response_.keep_alive(false);
    response_.prepare_payload();
    stream_.expires_after(kRequestTimeout);
    http::async_write(stream_, response_, bind_step(&ConnectionSlot::finish_connection));
  }

  void finish_connection(beast::error_code /*error*/) { accept_connection(); }

  tcp::acceptor& acceptor_;
  const MetricSources& sources_;
  beast::tcp_stream stream_;
  asio::steady_timer retry_timer_;
  beast::flat_buffer input_{size_t{16} << 10};
  http::request<http::empty_body> request_;
  http::response<http::string_body> response_;
};

class MetricsServer final : public Registration {
 public:
  // Throws if it cannot listen.
  MetricsServer(const Endpoint& endpoint, MetricSources sources)
      : sources_(std::move(sources)),
        acceptor_(context_, {asio::ip::make_address(endpoint.host), endpoint.port}) {
    while (slots_.size() < kConnectionCount)
      slots_.emplace_back(acceptor_, sources_).accept_connection();
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~MetricsServer() override { context_.stop(); }

 private:
  const MetricSources sources_;
  asio::io_context context_;
  tcp::acceptor acceptor_;
  std::deque<ConnectionSlot> slots_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Registration>> start_metrics_server(const std::optional<Endpoint>& endpoint,
                                                           MetricSources sources) {
  if (!endpoint) return nullptr;
  const std::string address = format_endpoint_text(*endpoint);
  try {
    auto server = std::make_unique<MetricsServer>(*endpoint, std::move(sources));
    spdlog::info("serving metrics at http://{}/metrics", address);
    return server;
  } catch (const boost::system::system_error& exception) {
    const int code = exception.code().value();
    return make_error(code, "cannot listen on metrics_listen = {}: {}", address,
                      describe_system_error(code));
  }
}

}  // namespace symblock
