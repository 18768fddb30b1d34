#include "security/tls.h"

#include <openssl/err.h>

#include "base/check.h"

namespace perch::security {
namespace {

// Ours take under 2 kB. Without a bound a stranger could keep us reading records of one byte.
constexpr size_t kMaxHandshakeBytes = 8 << 10;

}  // namespace

TlsSession::Context TlsSession::context_for(const Credentials& credentials) {
  Context context(SSL_CTX_new(TLS_method()));
  credentials.apply_to(*context);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set1_groups_list(context.get(), "X25519");  // a stranger must not choose a slow one for us
  SSL_CTX_set_max_cert_list(context.get(), 4096);
  return context;
}

TlsSession::TlsSession(SSL_CTX& context, Side side, Ipv4Address peer_address)
    : connection_(SSL_new(&context)), peer_address_(peer_address) {
  SSL_set_bio(connection_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  if (side == Side::server) {
    SSL_set_accept_state(connection_.get());
  } else {
    SSL_connect(connection_.get());
  }
}

Result<> TlsSession::receive(Bytes ciphertext) {
  if (is_peer_revoked()) return fail("certificate revoked");
  ERR_clear_error();
  if (!peer_) {
    const size_t size = std::min(ciphertext.size(), kMaxHandshakeBytes - handshake_bytes_);
    handshake_bytes_ += size;
    feed(ciphertext.first(size));
    ciphertext = ciphertext.subspan(size);
    if (Result<> shaken = shake_hands(); !shaken) return shaken;
  }
  feed(ciphertext);
  return Ok{};
}

void TlsSession::feed(Bytes ciphertext) {
  BIO_write(SSL_get_rbio(connection_.get()), ciphertext.data(), static_cast<int>(ciphertext.size()));
}

Result<> TlsSession::shake_hands() {
  if (const int done = SSL_do_handshake(connection_.get()); done != 1) {
    if (SSL_get_error(connection_.get(), done) != SSL_ERROR_WANT_READ) return failure();
    if (handshake_bytes_ == kMaxHandshakeBytes) return fail("the handshake is too long");
    return Ok{};
  }
  auto peer = peer_of(*connection_);
  if (!peer) return fail("the certificate is not a node's");
  if (peer->address != peer_address_)
    return fail("the certificate of {} is for {}", peer->name, peer->address);
  peer_ = std::move(peer);
  standing_ = standing_of_peer(*connection_);
  return Ok{};
}

Buffer TlsSession::peer_certificate() const {
  const X509* certificate = SSL_get0_peer_certificate(connection_.get());
  Buffer der(std::max(i2d_X509(certificate, nullptr), 0));
  uint8_t* out = der.data();
  i2d_X509(certificate, &out);
  return der;
}

Result<Bytes> TlsSession::decrypt(MutableBytes scratch) {
  if (!peer_) return Bytes{};
  const int size = SSL_read(connection_.get(), scratch.data(), static_cast<int>(scratch.size()));
  if (size > 0) return Bytes(scratch.first(static_cast<size_t>(size)));
  if (SSL_get_error(connection_.get(), size) == SSL_ERROR_WANT_READ) return Bytes{};
  return failure();
}

void TlsSession::encrypt(Bytes plaintext) {
  PERCH_CHECK(peer_.has_value());
  // Memory takes it all, unless the session has failed, which decrypt() has reported.
  SSL_write(connection_.get(), plaintext.data(), static_cast<int>(plaintext.size()));
}

void TlsSession::take_output(Buffer& ciphertext) {
  BIO* const out = SSL_get_wbio(connection_.get());
  const size_t size = BIO_ctrl_pending(out);
  if (size == 0) return;
  ciphertext.resize(ciphertext.size() + size);
  BIO_read(out, MutableBytes(ciphertext).last(size).data(), static_cast<int>(size));
}

Error TlsSession::failure() const {
  if (const long verdict = SSL_get_verify_result(connection_.get()); verdict != X509_V_OK)
    return {X509_verify_cert_error_string(verdict)};
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  return {reason == nullptr ? "closed" : reason};
}

}  // namespace perch::security
