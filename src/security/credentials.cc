#include "security/credentials.h"

#include <openssl/err.h>

#include "base/check.h"
#include "security/screening.h"

namespace perch::security {
namespace {

Certificate from_der(Bytes certificate) {
  ERR_clear_error();
  const uint8_t* in = certificate.data();
  return Certificate(d2i_X509(nullptr, &in, static_cast<long>(certificate.size())));
}

}  // namespace

Result<std::shared_ptr<const Credentials>> Credentials::from_pem(std::string_view node,
                                                                 std::string_view authority) {
  const auto made = std::make_shared<Credentials>();
  made->key_ = read_private_key(node);
  made->certificate_ = read_certificate(node);
  made->authority_ = read_certificate(authority);
  if (!made->authority_) return fail("the authority's file holds no certificate");
  if (!made->key_ || !made->certificate_ ||
      X509_check_private_key(made->certificate_.get(), made->key_.get()) != 1)
    return fail("does not hold a private key and its certificate");

  X509_STORE_add_cert(made->store_.get(), made->authority_.get());
  const auto identity = made->verify(*made->certificate_);
  if (!identity) return identity.error();
  made->identity_ = *identity;

  made->der_.resize(i2d_X509(made->certificate_.get(), nullptr));
  uint8_t* out = made->der_.data();
  i2d_X509(made->certificate_.get(), &out);
  if (!is_cheap_to_decode(made->der_))
    return fail("other nodes would refuse the certificate: it must have a P-256 key, and at most 1 kB");
  return std::shared_ptr<const Credentials>(made);
}

Result<Identity> Credentials::verify(X509& certificate) const {
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  X509_STORE_CTX_init(check.get(), store_.get(), &certificate, nullptr);
  if (X509_verify_cert(check.get()) != 1) {
    return fail("the certificate is not valid in this site: {}",
                X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
  }
  const auto identity = identity_in(certificate);
  if (!identity) return fail("the certificate is not a node's");
  return *identity;
}

Result<Acquaintance> Credentials::recognize(X509& certificate) const {
  const auto identity = verify(certificate);
  if (!identity) return identity.error();
  return Acquaintance{.identity = *identity, .standing = revocations_->standing_of(certificate)};
}

std::chrono::sys_seconds Credentials::expiry() const {
  tm end{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate_.get()), &end);
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&end)));
}

void Credentials::apply_to(SSL_CTX& context) const {
  trust_only(context, *authority_);
  screen_handshakes(context);
  revocations_->apply_to(context);
  PERCH_CHECK(SSL_CTX_use_cert_and_key(&context, certificate_.get(), key_.get(), nullptr, 1) == 1);
  SSL_CTX_add_client_CA(&context, authority_.get());  // or a browser would offer its user's certificates
}

// Diffie-Hellman between the two certified keys: NIST SP 800-56A, section 6.3.2.
Result<Acquaintance> Credentials::meet(Bytes certificate) const {
  if (!is_cheap_to_decode(certificate)) return fail("the certificate is not of our kind");
  const Certificate theirs = from_der(certificate);
  if (!theirs) return fail("the certificate is malformed");
  const auto identity = verify(*theirs);
  if (!identity) return identity.error();

  Acquaintance met{.identity = *identity, .standing = revocations_->standing_of(*theirs)};
  if (met.standing.revoked()) return fail("the certificate is revoked");
  size_t size = met.secret.size();
  const Owned<EVP_PKEY_CTX, EVP_PKEY_CTX_free> exchange(EVP_PKEY_CTX_new(key_.get(), nullptr));
  if (EVP_PKEY_derive_init(exchange.get()) != 1 ||
      EVP_PKEY_derive_set_peer(exchange.get(), X509_get0_pubkey(theirs.get())) != 1 ||
      EVP_PKEY_derive(exchange.get(), met.secret.data(), &size) != 1) {
    return fail("the certificate's key is not of our kind");
  }
  return met;
}

Buffer Credentials::sign(Bytes message) const {
  const Owned<EVP_MD_CTX, EVP_MD_CTX_free> context(EVP_MD_CTX_new());
  auto size = static_cast<size_t>(EVP_PKEY_get_size(key_.get()));
  Buffer signature(size);
  PERCH_CHECK(EVP_DigestSignInit(context.get(), nullptr, EVP_sha256(), nullptr, key_.get()) == 1);
  PERCH_CHECK(EVP_DigestSign(context.get(), signature.data(), &size, message.data(), message.size()) == 1);
  signature.resize(size);
  return signature;
}

std::optional<Identity> Credentials::signer_of(Bytes message, Bytes signature, Bytes certificate) const {
  const Certificate theirs = is_cheap_to_decode(certificate) ? from_der(certificate) : nullptr;
  if (!theirs) return std::nullopt;
  const auto identity = verify(*theirs);
  const Owned<EVP_MD_CTX, EVP_MD_CTX_free> context(EVP_MD_CTX_new());
  if (!identity ||
      EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr, X509_get0_pubkey(theirs.get())) !=
          1 ||
      EVP_DigestVerify(context.get(), signature.data(), signature.size(), message.data(), message.size()) !=
          1) {
    return std::nullopt;
  }
  return *identity;
}

void trust_only(SSL_CTX& context, X509& authority) {
  X509_STORE_add_cert(SSL_CTX_get_cert_store(&context), &authority);
  SSL_CTX_set_verify(&context, SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_min_proto_version(&context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(&context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(&context, 0);
  SSL_CTX_set_session_cache_mode(&context, SSL_SESS_CACHE_OFF);
  // Sending the authority's certificate along would only give the peer one more to parse.
  SSL_CTX_set_mode(&context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
}

std::optional<Identity> peer_of(const SSL& connection) {
  const X509* certificate = SSL_get0_peer_certificate(&connection);
  if (certificate == nullptr || SSL_get_verify_result(&connection) != X509_V_OK) return std::nullopt;
  return standing_of_peer(connection).revoked() ? std::nullopt : identity_in(*certificate);
}

}  // namespace perch::security
