#include "security/gmac.h"

#include <algorithm>

#ifdef PERCH_IPSEC_MB
#define NO_COMPAT_IMB_API_053  // old names, of which one is OpenSSL's too
#include <intel-ipsec-mb.h>
#endif

#include "base/check.h"
#include "security/openssl.h"

namespace perch::security {
namespace {

std::array<uint8_t, 12> to_bytes(Gmac::Nonce nonce) {
  std::array<uint8_t, 12> bytes{};
  store_be(bytes.data(), nonce.fixed);
  store_be(&bytes[4], nonce.counter);
  return bytes;
}

#ifdef PERCH_IPSEC_MB
// The best code for this processor.
IMB_MGR* routines() {
  static IMB_MGR* const chosen = [] {
    IMB_MGR* manager = alloc_mb_mgr(0);
    init_mb_mgr_auto(manager, nullptr);
    PERCH_CHECK(imb_get_errno(manager) == 0);
    return manager;
  }();
  return chosen;
}
#endif

}  // namespace

// GMAC is GCM with all of the message as associated data.
#ifdef PERCH_IPSEC_MB

struct Gmac::State {
  alignas(64) gcm_key_data key;
};

Gmac::Gmac(const Key& key) : state_(std::make_unique<State>()) {
  IMB_AES128_GCM_PRE(routines(), key.data(), &state_->key);
}

Gmac::Tag Gmac::tag(Nonce nonce, Bytes message) {
  Tag tag{};
  gcm_context_data context;
  IMB_AES128_GCM_ENC(routines(), &state_->key, &context, nullptr, nullptr, 0, to_bytes(nonce).data(),
                     message.data(), message.size(), tag.data(), tag.size());
  return tag;
}

#else

struct Gmac::State {
  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> cipher{EVP_CIPHER_CTX_new()};
};

Gmac::Gmac(const Key& key) : state_(std::make_unique<State>()) {
  PERCH_CHECK(EVP_EncryptInit_ex(state_->cipher.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr) == 1);
}

Gmac::Tag Gmac::tag(Nonce nonce, Bytes message) {
  Tag tag{};
  EVP_CIPHER_CTX* const cipher = state_->cipher.get();
  int written = 0;
  PERCH_CHECK(
      EVP_EncryptInit_ex(cipher, nullptr, nullptr, nullptr, to_bytes(nonce).data()) == 1 &&
      EVP_EncryptUpdate(cipher, nullptr, &written, message.data(), static_cast<int>(message.size())) == 1 &&
      EVP_EncryptFinal_ex(cipher, tag.data(), &written) == 1 &&
      EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_GET_TAG, tag.size(), tag.data()) == 1);
  return tag;
}

#endif

Gmac::~Gmac() = default;

bool Gmac::verify(Nonce nonce, Bytes message, Bytes claimed) {
  const Tag right = tag(nonce, message);
  return claimed.size() == right.size() && CRYPTO_memcmp(claimed.data(), right.data(), right.size()) == 0;
}

Gmac::Key derive_key(const Secret& secret, Bytes purpose) {
  Buffer input{0, 0, 0, 1};
  append(input, secret);
  append(input, purpose);
  Secret digest{};
  PERCH_CHECK(SHA256(input.data(), input.size(), digest.data()) != nullptr);
  Gmac::Key key{};
  std::copy_n(digest.begin(), key.size(), key.begin());
  return key;
}

}  // namespace perch::security
