#include "security/gmac.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "security/openssl.h"

namespace perch::security {
namespace {

// Test case 1 of McGrew and Viega, "The Galois/Counter Mode of Operation".
TEST(Gmac, GivesThePublishedTag) {
  const Gmac::Tag published{0x58, 0xe2, 0xfc, 0xce, 0xfa, 0x7e, 0x30, 0x61,
                            0x36, 0x7f, 0x1d, 0x57, 0xa4, 0xe7, 0x45, 0x5a};
  EXPECT_EQ(Gmac(Gmac::Key{}).tag({}, {}), published);
}

// Nodes built with and without the faster library must understand each other.
TEST(Gmac, AgreesWithOpenSslAtEveryLength) {
  Random random{1};
  const Gmac::Key key{1, 2, 3};
  Gmac gmac(key);
  for (Buffer message; message.size() <= 9000; message.push_back(static_cast<uint8_t>(random.next()))) {
    std::array<uint8_t, 12> nonce{};
    const uint64_t number = random.next();
    const auto fixed = static_cast<uint32_t>(random.next());
    store_be(nonce.data(), fixed);
    store_be(&nonce[4], number);
    const std::array parameters{OSSL_PARAM_construct_octet_string("iv", nonce.data(), nonce.size()),
                                OSSL_PARAM_construct_end()};
    Gmac::Tag tag{};
    ASSERT_TRUE(EVP_Q_mac(nullptr, "GMAC", nullptr, "AES-128-GCM", parameters.data(), key.data(), key.size(),
                          message.data(), message.size(), tag.data(), tag.size(), nullptr));
    ASSERT_TRUE(gmac.verify({fixed, number}, message, tag)) << message.size();
    ASSERT_FALSE(gmac.verify({fixed, number + 1}, message, tag));
  }
}

}  // namespace
}  // namespace perch::security
