#pragma once

#include "security/credentials.h"

namespace perch::security {

// One end of a mutual TLS connection between two nodes. It is handed the bytes, and has no socket.
class TlsSession {
 public:
  enum class Side : uint8_t { client, server };
  using Context = Owned<SSL_CTX, SSL_CTX_free>;

  static Context context_for(const Credentials& credentials);

  // The peer's certificate must be for `peer_address`.
  TlsSession(SSL_CTX& context, Side side, Ipv4Address peer_address);

  // Takes the handshake as far as these bytes allow. An error is final.
  Result<> receive(Bytes ciphertext);

  // The next of what has been received; empty if there is no more.
  Result<Bytes> decrypt(MutableBytes scratch);

  // Only once there is a peer().
  void encrypt(Bytes plaintext);

  void take_output(Buffer& ciphertext);

  // Null until the handshake is done.
  [[nodiscard]] const Identity* peer() const { return peer_ ? &*peer_ : nullptr; }

  // In DER. Only once there is a peer().
  [[nodiscard]] Buffer peer_certificate() const;

  // Then nothing more may be sent or believed.
  [[nodiscard]] bool is_peer_revoked() const { return standing_.revoked(); }

 private:
  void feed(Bytes ciphertext);
  Result<> shake_hands();
  [[nodiscard]] Error failure() const;

  Owned<SSL, SSL_free> connection_;
  Ipv4Address peer_address_;
  std::optional<Identity> peer_;
  Standing standing_;
  size_t handshake_bytes_ = 0;
};

}  // namespace perch::security
