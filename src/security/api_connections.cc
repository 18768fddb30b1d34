#include "security/api_connections.h"

#include <future>

#include "base/check.h"
#include "base/time.h"
#include "security/authority.h"

namespace perch::security {
namespace {

constexpr Duration kLongestIdle = 1s;  // well short of the server's limit
constexpr Duration kGiveUpCheck = 100ms;

// OpenSSL gives its verdict on the thread that connects, and httplib does not keep it.
thread_local bool certificate_refused = false;

int note_verdict(int trusted, X509_STORE_CTX* /*chain*/) {
  certificate_refused |= trusted == 0;
  return trusted;
}

httplib::Result exchange(httplib::ClientImpl& connection, const httplib::Request& request) {
  certificate_refused = false;
  httplib::Result result = connection.send(request);
  if (certificate_refused) return {nullptr, httplib::Error::SSLServerVerification};
  return result;
}

httplib::Result exchange_unless(const std::function<bool()>& give_up, httplib::ClientImpl& connection,
                                const httplib::Request& request) {
  auto pending = std::async(std::launch::async, [&] { return exchange(connection, request); });
  while (pending.wait_for(kGiveUpCheck) != std::future_status::ready) {
    if (give_up()) connection.stop();
  }
  return pending.get();
}

}  // namespace

ApiConnections::ApiConnections(const SiteContext& site) : token_(site.token) {
  if (site.ca.empty()) return;
  authority_ = read_certificate(site.ca);
  PERCH_CHECK(authority_ != nullptr);
  PERCH_CHECK(site.revoked.empty() || revocations_->add(site.revoked, *authority_));
}

ApiConnections::Connection ApiConnections::open(Endpoint to) const {
  if (!credentials_ && !authority_)
    return std::make_unique<httplib::ClientImpl>(to_string(to.address), to.port);
  auto client = std::make_unique<httplib::SSLClient>(to_string(to.address), to.port);
  SSL_CTX& context = *client->ssl_context();
  credentials_ ? credentials_->apply_to(context) : trust_only(context, *authority_);
  if (!credentials_) revocations_->apply_to(context);
  // Any controller of the site will do, so a tunnel works, and no other node will. OpenSSL checks this during
  // the handshake; httplib's own check would trust the system's authorities too.
  X509_VERIFY_PARAM_set1_host(SSL_CTX_get0_param(&context), kControllerHostname.data(),
                              kControllerHostname.size());
  X509_VERIFY_PARAM_set_hostflags(SSL_CTX_get0_param(&context), X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
  SSL_CTX_set_verify(&context, SSL_VERIFY_PEER, note_verdict);
  client->enable_server_certificate_verification(false);
  client->set_bearer_token_auth(token_);
  return client;
}

ApiConnections::Connection ApiConnections::reuse(Endpoint to) {
  const std::scoped_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  std::erase_if(idle_, [&](const auto& entry) { return now - entry.second.since > kLongestIdle; });
  // The latest, so that those which a burst has left over expire.
  const auto [first, end] = idle_.equal_range(to);
  return first == end ? nullptr : std::move(idle_.extract(std::prev(end)).mapped().connection);
}

httplib::Result ApiConnections::send(Endpoint to, const httplib::Request& request, const Patience& patience) {
  const bool shares = request.method == "GET" || patience.needs_no_proof;
  Connection connection = shares ? reuse(to) : nullptr;
  if (!connection) connection = open(to);
  if (local_) connection->set_interface(to_string(*local_));
  connection->set_keep_alive(shares);
  connection->set_tcp_nodelay(true);
  connection->set_url_encode(false);
  connection->set_connection_timeout(patience.connect);
  connection->set_read_timeout(patience.answer);
  connection->set_write_timeout(patience.answer);

  httplib::Result result = patience.give_up == nullptr
                               ? exchange(*connection, request)
                               : exchange_unless(patience.give_up, *connection, request);
  if (result && shares) {
    const std::scoped_lock lock(mutex_);
    idle_.emplace(to, Idle{std::move(connection), std::chrono::steady_clock::now()});
  }
  return result;
}

bool nothing_was_sent(httplib::Error error) {
  using enum httplib::Error;
  return error == Connection || error == ConnectionTimeout || error == BindIPAddress ||
         error == SSLConnection || error == SSLServerVerification;
}

}  // namespace perch::security
