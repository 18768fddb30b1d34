#include "security/screening.h"

#include <gtest/gtest.h>

#include "../credentials.h"
#include "security/tls.h"

namespace perch::security {
namespace {

using Side = TlsSession::Side;

class Screening : public testing::Test {
 protected:
  // Whether the server takes a client that sends these certificates behind its own.
  bool shakes_hands_with(const std::vector<X509*>& chain) {
    const auto client_context = TlsSession::context_for(*client);
    for (X509* certificate : chain) SSL_CTX_add1_chain_cert(client_context.get(), certificate);
    TlsSession calling(*client_context, Side::client, {2});
    TlsSession called(*server_context, Side::server, {1});
    const auto pass = [](TlsSession& from, TlsSession& to) {
      Buffer bytes;
      from.take_output(bytes);
      return static_cast<bool>(to.receive(bytes));
    };
    return pass(calling, called) && pass(called, calling) && pass(calling, called) &&
           called.peer() != nullptr;
  }

  std::shared_ptr<const Credentials> client = test::credentials_for({"a", NodeRole::host, {1}});
  std::shared_ptr<const Credentials> server = test::credentials_for({"b", NodeRole::host, {2}});
  TlsSession::Context server_context = TlsSession::context_for(*server);
  Certificate authority = read_certificate(server->authority_pem());
};

TEST_F(Screening, PassesACertificateWithTheLongestNamesButNoPartOfIt) {
  const std::string name(63, 'n');
  ASSERT_TRUE(is_name(name));
  const auto longest = test::credentials_for({name, NodeRole::controller, {1}}, Authority::create(name));
  const Bytes certificate = longest->certificate();
  EXPECT_TRUE(is_cheap_to_decode(certificate));
  for (size_t size = 0; size < certificate.size(); ++size)
    EXPECT_FALSE(is_cheap_to_decode(certificate.first(size))) << size;
}

TEST_F(Screening, EndsAHandshakeAtAKeyOfAnotherKindOrALongChain) {
  const Certificate other = read_certificate(server->authority_pem());
  const PrivateKey key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-384"));
  X509_set_pubkey(other.get(), key.get());
  X509_sign(other.get(), key.get(), EVP_sha256());

  EXPECT_TRUE(shakes_hands_with({}));
  EXPECT_TRUE(shakes_hands_with({authority.get()}));
  EXPECT_FALSE(shakes_hands_with({authority.get(), authority.get()}));
  EXPECT_FALSE(shakes_hands_with({other.get()}));
}

TEST_F(Screening, EndsAHandshakeThatComesInEndlessSmallRecords) {
  TlsSession called(*server_context, Side::server, {1});
  ASSERT_TRUE(called.receive(Buffer{22, 3, 1, 0, 4, 1, 1, 0, 0}));  // the start of a ClientHello of 64 kB
  int records = 0;
  while (called.receive(Buffer{22, 3, 1, 0, 1, 0})) ++records;
  EXPECT_LT(records, 2000);
}

}  // namespace
}  // namespace perch::security
