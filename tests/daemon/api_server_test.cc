#include "daemon/api_server.h"

#include <future>

#include <gtest/gtest.h>
#include <httplib.h>
#include <poll.h>

#include "../credentials.h"
#include "../loopback.h"
#include "runtime/tcp_socket.h"
#include "security/tls.h"

namespace perch::daemon {
namespace {

using controller::Reply;
using controller::Request;

constexpr uint16_t kPort = 7480;

ApiServer::Handler forward_to(Ipv4Address leader) {
  return [leader](const Request&, const Reply& reply) { reply({.forward_to = leader}); };
}

std::unique_ptr<ApiServer> open(Endpoint at, ApiServer::Handler handler) {
  return *ApiServer::open(at, test::credentials_for({"c", security::NodeRole::controller, at.address}),
                          std::move(handler));
}

constexpr char kFloodRequest[] = "GET /v1/x HTTP/1.1\r\nAuthorization: Bearer flood\r\n\r\n";

runtime::Descriptor send_from(Ipv4Address from, Endpoint to, std::string_view text) {
  runtime::Descriptor socket = *runtime::connect_tcp(from, to);
  pollfd connected{socket.get(), POLLOUT};
  poll(&connected, 1, -1);
  ::send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL);
  return socket;
}

// A client that talks to a follower, which believes that the leader is at `leader_at`.
class Api : public testing::Test {
 protected:
  Api() {
    signal(SIGPIPE, SIG_IGN);
    client.set_read_timeout(30);
    client.enable_server_certificate_verification(false);
  }

  void start_leader(ApiServer::Handler handler) {
    leader = open(leader_at, [handler = std::move(handler)](const Request& request, const Reply& reply) {
      request.path == "/v1/whoami" ? reply({}) : handler(request, reply);
    });
  }

  const Endpoint leader_at{test::own_address(0), kPort};
  const Endpoint follower_at{test::own_address(1), kPort};
  std::unique_ptr<ApiServer> leader;
  std::unique_ptr<ApiServer> follower = open(follower_at, forward_to(leader_at.address));
  httplib::SSLClient client{to_string(follower_at.address), kPort};
};

TEST_F(Api, PagesFromElsewhereMayReadOnlyASiteThatDemandsTokens) {
  EXPECT_EQ(client.Options("/v1/status")->get_header_value("Access-Control-Allow-Origin"), "*");

  leader = *ApiServer::open(leader_at, nullptr, [](const Request&, const Reply& reply) { reply({}); });
  httplib::Client plain(to_string(leader_at.address), kPort);
  EXPECT_FALSE(plain.Options("/v1/status")->has_header("Access-Control-Allow-Origin"));
  EXPECT_FALSE(plain.Get("/v1/status")->has_header("Access-Control-Allow-Origin"));
}

TEST_F(Api, ARequestAndItsAnswerPassThroughAFollowerUnchanged) {
  start_leader([](const Request& request, const Reply& reply) {
    reply({.status = 409, .render = [request] {
             return fmt::format("{} {} {} {}", request.method, request.path, request.query.at("k"),
                                request.body.size());
           }});
  });
  // What curl sends by default, and httplib would take apart and cap at 8 kB.
  const auto result =
      client.Post("/v1/a%20b?k=%25%26", std::string(100'000, 'x'), "application/x-www-form-urlencoded");
  ASSERT_TRUE(result);
  EXPECT_EQ(result->status, 409);
  EXPECT_EQ(result->body, "POST /v1/a b %& 100000");
  EXPECT_EQ(client.Delete("/v1/c?k=1")->body, "DELETE /v1/c 1 0");
  EXPECT_EQ(client.Put("/v1/c?k=1")->body, "PUT /v1/c 1 0");
  EXPECT_EQ(client.Get("/v1/c?k=1")->body, "GET /v1/c 1 0");
}

TEST_F(Api, AChangeThatCannotReachTheLeaderIsRefused) { EXPECT_EQ(client.Post("/v1/apply")->status, 503); }

TEST_F(Api, TheStatusIsAskedForAgainIfTheLeaderStepsDownMeanwhile) {
  start_leader([asked = std::make_shared<std::atomic<int>>()](const Request&, const Reply& reply) {
    reply({.status = ++*asked == 1 ? 503 : 200});
  });
  EXPECT_EQ(client.Get("/v1/status")->status, 200);
}

TEST_F(Api, AChangeThatTheLeaderTookToItsGraveHasAnUnknownOutcome) {
  start_leader([](const Request&, const Reply& reply) {
    shutdown(HttpConnection::current().socket(), SHUT_RDWR);
    reply({});
  });
  EXPECT_EQ(client.Post("/v1/apply")->status, 504);
}

TEST_F(Api, AChangeIsNotSentToALeaderThatIsPaused) {
  const auto listener = runtime::listen_tcp(leader_at);
  EXPECT_EQ(client.Post("/v1/apply")->status, 503);
}

TEST_F(Api, ATokenIsNotPassedOnToANodeThatIsNoController) {
  leader =
      *ApiServer::open(leader_at, test::credentials_for({"h", security::NodeRole::host, leader_at.address}),
                       [](const Request&, const Reply& reply) { reply({}); });
  EXPECT_EQ(client.Get("/v1/status")->status, 503);
}

TEST_F(Api, ControllersThatPointAtEachOtherRefuse) {
  start_leader(forward_to(follower_at.address));
  EXPECT_EQ(client.Post("/v1/apply")->status, 503);
}

TEST_F(Api, ShuttingDownEndsRequestsThatAreStillWaiting) {
  std::promise<void> arrived;
  start_leader([&](const Request&, const Reply&) { arrived.set_value(); });
  auto result = std::async([&] { return client.Post("/v1/apply"); });
  arrived.get_future().wait();
  follower.reset();
  EXPECT_EQ(result.get()->status, 504);
  leader.reset();
}

TEST_F(Api, TheLeaderLearnsThroughAFollowerThatAClientHasHungUp) {
  std::promise<std::shared_ptr<const std::atomic<bool>>> arrived;
  start_leader([&](const Request& request, const Reply&) { arrived.set_value(request.abandoned); });
  auto result = std::async([&] { return client.Get("/v1/customers/acme/show/routes"); });
  const auto abandoned = arrived.get_future().get();
  EXPECT_FALSE(*abandoned);
  client.stop();
  for (int tries = 0; tries < 800 && !*abandoned; ++tries) std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(*abandoned);
}

TEST_F(Api, AClientThatDoesNotReadItsAnswersKeepsNobodyElseOut) {
  constexpr int kReaders = 260;  // more than the server has threads
  std::atomic<int> served = 0;
  leader = *ApiServer::open(leader_at, nullptr, [&](const Request& request, const Reply& reply) {
    ++served;
    // The handler blocks in place of a write, which would take megabytes for each reader.
    reply({.render = [slow = request.token == "slow"] {
      while (slow && !HttpConnection::current().has_hung_up()) std::this_thread::sleep_for(20ms);
      return "{}";
    }});
  });
  std::vector<runtime::Descriptor> readers;
  const std::string request = "GET /v1/x HTTP/1.1\r\nAuthorization: Bearer slow\r\n\r\n";
  for (int reader = 1; reader <= kReaders; ++reader) {
    const int socket = readers.emplace_back(*runtime::connect_tcp(follower_at.address, leader_at)).get();
    pollfd connected{socket, POLLOUT};
    poll(&connected, 1, -1);
    ASSERT_EQ(write(socket, request.data(), request.size()), std::ssize(request));
    for (int tries = 0; tries < 10'000 && served < reader; ++tries) std::this_thread::sleep_for(1ms);
    ASSERT_EQ(served, reader);
  }
  EXPECT_EQ(httplib::Client(to_string(leader_at.address), kPort).Get("/v1/status")->status, 200);
}

TEST_F(Api, StrangersFromOneAddressDoNotPushOutOneFromAnother) {
  leader = *ApiServer::open(leader_at, nullptr, [](const Request&, const Reply& reply) { reply({}); });
  const auto send = [](const runtime::Descriptor& socket, std::string_view text) {
    pollfd connected{socket.get(), POLLOUT};
    poll(&connected, 1, -1);
    ::send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL);
  };
  const runtime::Descriptor admin = *runtime::connect_tcp(test::own_address(2), leader_at);
  send(admin, "GET /v1/status HTTP/1.1\r\n");
  std::vector<runtime::Descriptor> flood;
  while (flood.size() < 260)
    send(flood.emplace_back(*runtime::connect_tcp(follower_at.address, leader_at)), "G");
  ASSERT_TRUE(httplib::Client(to_string(leader_at.address), kPort).Get("/v1/status"))
      << "all have been accepted";
  send(admin, "\r\n");
  pollfd answered{admin.get(), POLLIN};
  poll(&answered, 1, -1);
  std::string answer(12, ' ');
  recv(admin.get(), answer.data(), answer.size(), 0);
  EXPECT_EQ(answer, "HTTP/1.1 200");
}

TEST_F(Api, OneTokenHoldsFewOfTheLeadersConnectionsThroughAFollower) {
  constexpr size_t kClients = 40;
  std::mutex mutex;
  std::vector<Reply> held;
  std::atomic<size_t> arrived = 0;
  leader = *ApiServer::open(leader_at, nullptr, [&](const Request& request, const Reply& reply) {
    if (request.token != "flood") return reply({});
    const std::scoped_lock lock(mutex);
    held.push_back(reply);
  });
  follower.reset();
  follower = *ApiServer::open(follower_at, nullptr, [&](const Request&, const Reply& reply) {
    ++arrived;
    reply({.forward_to = leader_at.address});
  });
  std::vector<runtime::Descriptor> flood;
  while (flood.size() < kClients)
    flood.push_back(send_from(test::own_address(2), follower_at, kFloodRequest));
  while (arrived < kClients) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(httplib::Client(to_string(follower_at.address), kPort).Get("/v1/status")->status, 200);

  for (size_t answered = 0, tries = 0; answered < kClients; ++tries) {
    ASSERT_LT(tries, 300);
    std::this_thread::sleep_for(100ms);
    const std::scoped_lock lock(mutex);
    EXPECT_LE(held.size(), ApiServer::kMaxForwardedForToken);
    answered += held.size();
    for (const Reply& reply : std::exchange(held, {})) reply({});
  }
}

TEST_F(Api, ReadsThatWaitForASlowLeaderKeepNobodyElseOut) {
  constexpr int kReaders = 260;  // more than the server has connections
  std::atomic<int> arrived = 0;
  std::mutex mutex;
  std::vector<Reply> held;
  leader = *ApiServer::open(leader_at, nullptr, [&](const Request& request, const Reply& reply) {
    if (request.token != "flood") return reply({});
    const std::scoped_lock lock(mutex);
    held.push_back(reply);
    ++arrived;
  });
  std::vector<runtime::Descriptor> flood;
  for (int reader = 1; reader <= kReaders; ++reader) {
    flood.push_back(send_from(test::own_address(2), leader_at, kFloodRequest));
    for (int tries = 0; tries < 10'000 && arrived < reader; ++tries) std::this_thread::sleep_for(1ms);
    ASSERT_EQ(arrived, reader);
  }
  EXPECT_EQ(httplib::Client(to_string(leader_at.address), kPort).Get("/v1/status")->status, 200);
}

TEST_F(Api, ChangesThatWaitForASlowLeaderKeepNobodyElseOut) {
  std::mutex mutex;
  std::vector<Reply> held;
  leader = *ApiServer::open(leader_at, nullptr, [&](const Request& request, const Reply& reply) {
    if (request.token != "flood") return reply({});
    const std::scoped_lock lock(mutex);
    held.push_back(reply);
  });
  std::vector<runtime::Descriptor> flood;
  while (flood.size() < 260) {  // more than the server has connections
    flood.push_back(send_from(test::own_address(2), leader_at,
                              "DELETE /v1/x HTTP/1.1\r\nAuthorization: Bearer flood\r\n\r\n"));
    std::this_thread::sleep_for(2ms);
  }
  httplib::Client plain(to_string(leader_at.address), kPort);
  plain.set_read_timeout(30);
  EXPECT_TRUE(plain.Delete("/v1/tokens/flood"));
  {
    const std::scoped_lock lock(mutex);
    EXPECT_LE(held.size(), ApiServer::kMaxChangesForToken);
  }
  leader.reset();
}

TEST_F(Api, ATokenOverItsLimitIsRefusedWithoutAskingTheLeader) {
  std::atomic<size_t> arrived = 0;
  std::array<Reply, Throttle::kAtOnce> held;
  leader = *ApiServer::open(leader_at, nullptr, [&](const Request& request, const Reply& reply) {
    if (request.path != "/v1/x") return reply({.status = request.path == "/v1/over" ? 429 : 200});
    held.at(arrived++) = reply;
  });
  std::vector<runtime::Descriptor> flood;
  while (flood.size() < held.size())
    flood.push_back(send_from(test::own_address(2), leader_at, kFloodRequest));
  while (arrived < held.size()) std::this_thread::sleep_for(1ms);

  httplib::Client plain(to_string(leader_at.address), kPort);
  const httplib::Headers flooder{{"Authorization", "Bearer flood"}};
  EXPECT_EQ(plain.Get("/v1/status", flooder)->status, 200);
  EXPECT_EQ(plain.Get("/v1/over", flooder)->status, 429);
  EXPECT_EQ(plain.Get("/v1/status", flooder)->status, 429);
  EXPECT_EQ(plain.Get("/v1/status")->status, 200);
  leader.reset();
}

TEST_F(Api, AClientThatHasGivenUpCostsNoHandshake) {
  start_leader([](const Request&, const Reply& reply) { reply({}); });
  const auto credentials = test::credentials_for({"h", security::NodeRole::host, test::own_address(2)});
  security::TlsSession session(*security::TlsSession::context_for(*credentials),
                               security::TlsSession::Side::client, leader_at.address);
  Buffer hello;
  session.take_output(hello);

  const runtime::Descriptor socket = send_from(test::own_address(2), leader_at, "");
  ::send(socket.get(), hello.data(), hello.size(), MSG_MORE);  // so that the FIN comes with it
  shutdown(socket.get(), SHUT_WR);
  pollfd ended{socket.get(), POLLIN};
  poll(&ended, 1, -1);
  EXPECT_LE(recv(socket.get(), hello.data(), hello.size(), 0), 0);
}

// The handler parses a config before the leader sees its token, and a small one can take minutes.
TEST_F(Api, AConfigOfAnySizeReachesTheHandlerOnlyFromAnAdmin) {
  std::atomic<int> configs = 0;
  leader = open(leader_at, [&](const Request& request, const Reply& reply) {
    configs += !request.body.empty();
    if (request.token.empty()) return reply(controller::unauthenticated("no"));
    if (request.path == "/v1/whoami")
      return reply({.body = fmt::format(R"({{"role":"{}"}})", request.token)});
    reply(request.token == "admin" ? controller::Response{} : controller::forbidden("no"));
  });
  const auto post = [&](const char* path, const std::string& token) {
    return client.Post(path, {{"Authorization", "Bearer " + token}}, "{}", "application/json")->status;
  };
  for (const char* path : {"/v1/apply", "/v1/restore"}) {
    EXPECT_EQ(post(path, ""), 401);
    EXPECT_EQ(post(path, "customer"), 403);
    EXPECT_EQ(post(path, "operator"), 403);
  }
  EXPECT_EQ(configs, 0);
  EXPECT_EQ(post("/v1/apply", "admin"), 200);
  EXPECT_EQ(configs, 1);
}

TEST_F(Api, ASmallBodyThatInflatesPastTheLimitIsTurnedAway) {
  start_leader({});
  client.set_compress(true);
  const auto result =
      client.Post("/v1/apply", std::string(ApiServer::kMaxBodyBytes + 1, ' '), "application/json");
  ASSERT_TRUE(result);
  EXPECT_EQ(result->status, 413);
}

}  // namespace
}  // namespace perch::daemon
