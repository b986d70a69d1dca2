#include "http/server.h"

#include <gtest/gtest.h>

#include <regex>

#include "io/event_loop.h"
#include "io/stream.h"

namespace fhv {
namespace {

class HttpTest : public testing::Test {
 protected:
  HttpTest() { start_server({}); }

  void start_server(HttpServerOptions options) {
    options.address = "127.0.0.1:0";
    server_ = start_http_server(options, [this](HttpExchange& exchange) { return handle_request(exchange); }).value();
    client_ = loop_.run(connect_stream(server_->get_address())).value();
  }

  Task<> handle_request(HttpExchange& exchange) {
    const std::string_view path = exchange.get_request().get_path();
    if (path == "/echo") {
      const Result<Bytes> body = co_await exchange.read_whole_body(kMiB);
      std::ignore = co_await exchange.send_response(
          {body ? 200 : 400}, {body ? *body : Bytes::copy_from(get_error_name(body.error().code))});
    } else if (path == "/stream" || path == "/short") {
      exchange.start_response({}, path == "/short" ? std::optional(10) : std::nullopt);
      for (const char* part : {"ab", "", "cde"}) std::ignore = co_await exchange.write_body({Bytes::copy_from(part)});
    } else if (path == "/endless") {
      exchange.start_response({}, std::nullopt);
      while (co_await exchange.write_body({Bytes::allocate_zeroed(kMiB)})) continue;
      write_failure_.set_value({});
    } else if (path == "/split") {
      std::ignore = co_await exchange.send_response({204, {{"X-Name", "a\r\nSet-Cookie: b"}}});
    } else if (path != "/no-response") {
      std::ignore = co_await exchange.send_response({}, {Bytes::copy_from("ok")});
    }
    requests_.push_back(exchange.get_request());
  }

  void send_text(std::string_view text) { ASSERT_TRUE(loop_.run(client_->write_all({Bytes::copy_from(text)}))); }

  void send_bytewise(std::string_view text) {
    for (const char byte : text) {
      send_text({&byte, 1});
      loop_.run(write_failure_.wait_for(200us));
    }
  }

  // Returns the input up to `ending`, or else to the end of the stream, without Date headers.
  std::string receive_text(std::string_view ending = {}) {
    std::string text;
    BufferedReader reader(*client_);
    while (ending.empty() || !text.ends_with(ending)) {
      const Bytes part = loop_.run(await_with_timeout(reader.read_available(SIZE_MAX), 20s)).value().value();
      if (part.empty()) break;
      text += part.view();
    }
    return std::regex_replace(text, std::regex(R"(Date: \w{3}, \d\d \w{3} \d{4} \d\d:\d\d:\d\d GMT\r\n)"), "");
  }

  EventLoop loop_;
  std::vector<HttpRequest> requests_;
  Future<Done> write_failure_;
  std::unique_ptr<HttpServer> server_;
  std::unique_ptr<Stream> client_;
};

constexpr std::string_view kOk = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";

TEST_F(HttpTest, PreservesTheTargetAndHeaders) {
  send_text("GET /a%20b//../c+d?x=%2F&y HTTP/1.1\r\nX-Amz-Meta-A:  one  two \r\nx-amz-meta-a: \xc3\xa9\r\n\r\n");
  EXPECT_EQ(receive_text("ok"), kOk);
  const HttpRequest& request = requests_.at(0);
  EXPECT_EQ(request.get_path(), "/a%20b//../c+d");
  EXPECT_EQ(request.get_query(), "x=%2F&y");
  EXPECT_EQ(request.find_header("x-amz-meta-a"), "one  two");
  EXPECT_EQ(request.headers.at(1).value, "\xc3\xa9");
}

TEST_F(HttpTest, AnswersPipelinedRequestsAndSkipsUnreadBodies) {
  send_text("PUT / HTTP/1.1\r\nContent-Length: 3\r\n\r\nabc\r\nHEAD / HTTP/1.1\r\n\r\nGET /stream HTTP/1.1\r\n\r\n");
  EXPECT_EQ(receive_text("\r\n0\r\n\r\n"),
            std::string(kOk) + "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n" +
                "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n3\r\ncde\r\n0\r\n\r\n");
}

TEST_F(HttpTest, ParsesAnEmptyChunkedBodyThatArrivesOneByteAtATime) {
  send_bytewise("PUT /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\nGET / HTTP/1.1\r\n\r\n");
  EXPECT_EQ(receive_text("ok"), "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n" + std::string(kOk));
}

TEST_F(HttpTest, ParsesChunksThatArriveOneByteAtATime) {
  const std::string request =
      "PUT /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n3;a=b\r\nabc\r\n2\r\nde\r\n0\r\nX-Trailer: 1\r\n\r\n";
  send_bytewise(request + "GET / HTTP/1.1\r\n\r\n");
  EXPECT_EQ(receive_text("ok"), "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nabcde" + std::string(kOk));
  EXPECT_FALSE(requests_.at(0).find_header("x-trailer"));
}

TEST_F(HttpTest, SendsContinueOnlyWhenTheBodyIsRead) {
  send_text("PUT /echo HTTP/1.1\r\nExpect: 100-Continue\r\nContent-Length: 2\r\n\r\n");
  EXPECT_EQ(receive_text("\r\n\r\n"), "HTTP/1.1 100 Continue\r\n\r\n");
  send_text("ok");
  EXPECT_EQ(receive_text("ok"), kOk);
  send_text("PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n");
  EXPECT_EQ(receive_text(), "HTTP/1.1 200 OK\r\nContent-Length: 2\r\nConnection: close\r\n\r\nok");
}

TEST_F(HttpTest, ResponseCannotBeSplitOrSilentlyTruncated) {
  send_text("GET /split HTTP/1.1\r\n\r\nGET /short HTTP/1.1\r\n\r\nGET / HTTP/1.1\r\n\r\n");
  EXPECT_EQ(receive_text(),
            "HTTP/1.1 204 No Content\r\nX-Name: a  Set-Cookie: b\r\n\r\n"
            "HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\nabcde");
}

TEST_F(HttpTest, RefusesMalformedOversizedAndStalledRequests) {
  const std::string put = "PUT /echo HTTP/1.1\r\n";
  const std::string chunked = put + "Transfer-Encoding: chunked\r\n\r\n";
  const std::pair<std::string, std::string> test_cases[] = {
      {"\x16\x03\x01 binary", " 400 "},
      {"GET / HTTP/1.1\r\nNo colon\r\n\r\n", " 400 "},
      {put + "Content-Length: -1\r\n\r\n", " 400 "},
      {put + "Content-Length: 1\r\nContent-Length: 2\r\n\r\n", " 400 "},
      {put + "Content-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n", " 400 "},
      {put + "Transfer-Encoding: gzip\r\n\r\n", " 501 "},
      {"GET /" + std::string(40'000, 'a'), " 431 "},
      {"GET /" + std::string(20'000, 'a') + " HTTP/1.1\r\nA: " + std::string(20'000, 'a') + "\r\n\r\n", " 431 "},
      {put + "Content-Length: 99999999999\r\n\r\n", "no_space"},
      {chunked + "200000\r\n" + std::string(2 * kMiB, 'a'), "no_space"},
      {chunked + "xyz\r\n", "invalid_argument"},
      {chunked + "1;" + std::string(40'000, 'a'), "invalid_argument"},
      {"GET / HTTP/1.1\r\nHost: stalled", " 408 "},
      {put + "Content-Length: 5\r\n\r\nab", "timeout"},
      {"GET /no-response HTTP/1.0\r\n\r\n", " 500 "},
  };
  for (const auto& [request, expected] : test_cases) {
    SCOPED_TRACE(request.substr(0, 80));
    start_server({.header_timeout = 300ms, .stall_timeout = 300ms});
    send_text(request);
    const std::string response = receive_text();
    EXPECT_TRUE(response.contains(expected) && response.contains("Connection: close")) << response;
  }
}

TEST_F(HttpTest, ClosesIdleConnectionsAndThoseThatDoNotRead) {
  start_server({.idle_timeout = 50ms});
  EXPECT_EQ(receive_text(), "");
  start_server({.stall_timeout = 50ms});
  send_text("GET /endless HTTP/1.1\r\n\r\n");
  EXPECT_TRUE(loop_.run(write_failure_.wait_for(20s)));
}

TEST_F(HttpTest, ClosesAUsedIdleConnectionOnlyAboveTheKeptCount) {
  start_server({.idle_timeout = 1s, .max_kept_connection_count = 1});
  const std::string request = "GET / HTTP/1.1\r\n\r\n";
  send_text(request);
  ASSERT_TRUE(receive_text("ok").ends_with("ok"));
  loop_.run(write_failure_.wait_for(1500ms));
  send_text(request);
  ASSERT_TRUE(receive_text("ok").ends_with("ok"));

  const std::unique_ptr<Stream> busy_client = loop_.run(connect_stream(server_->get_address())).value();
  ASSERT_TRUE(loop_.run(busy_client->write_all({Bytes::copy_from("GET /endless HTTP/1.1\r\n\r\n")})));
  EXPECT_EQ(receive_text(), "");
}

TEST_F(HttpTest, CountsProgressWhileTheWriterIsBlocked) {
  const std::unique_ptr<Listener> listener = open_listener("127.0.0.1:0").value();
  const std::unique_ptr<Stream> sender = loop_.run(connect_stream(listener->get_address())).value();
  const std::unique_ptr<Stream> receiver = loop_.run(listener->accept_stream());
  ASSERT_FALSE(loop_.run(await_with_timeout(sender->write_all({Bytes::allocate_zeroed(64 * kMiB)}), 200ms)));
  const std::uint64_t required_size = sender->get_transferred_size() + kMinimumProgressSize;
  BufferedReader reader(*receiver);
  while (sender->get_transferred_size() < required_size) {
    ASSERT_TRUE(loop_.run(await_with_timeout(reader.read_available(SIZE_MAX), 5s)));
  }
}

TEST_F(HttpTest, NamesAMissingCertificate) {
  const auto server =
      start_http_server({.address = "127.0.0.1:0", .certificate_file = "missing.pem", .key_file = "key.pem"}, {});
  EXPECT_EQ(server.error().message, "PEM certificate 'missing.pem': No such file or directory");
}

}  // namespace
}  // namespace fhv
