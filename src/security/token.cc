#include "security/token.h"

#include <fmt/format.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "base/check.h"
#include "security/identity.h"

namespace perch::security {
namespace {

std::string to_hex(const Secret& bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

}  // namespace

std::string new_token() {
  Secret secret{};
  PERCH_CHECK(RAND_priv_bytes(secret.data(), secret.size()) == 1);
  return "perch_" + to_hex(secret);
}

std::string hash_token(std::string_view token) {
  Secret digest{};
  SHA256(bytes_of(token).data(), token.size(), digest.data());
  return to_hex(digest);
}

bool is_token_hash(std::string_view text) {
  return text.size() == 2 * sizeof(Secret) &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace perch::security
