#pragma once

#include <chrono>

#include "security/revocations.h"

namespace perch::security {

// A node's key and certificate, and the authority that it trusts. For any number of threads.
class Credentials final : public Introducer {
 public:
  // Fails unless the key fits the certificate and the authority has signed that.
  static Result<std::shared_ptr<const Credentials>> from_pem(std::string_view node,
                                                             std::string_view authority);

  [[nodiscard]] const Identity& identity() const { return identity_; }
  [[nodiscard]] std::string key_pem() const { return to_pem(*key_); }
  [[nodiscard]] std::string certificate_pem() const { return to_pem(*certificate_); }
  [[nodiscard]] std::string authority_pem() const { return to_pem(*authority_); }

  [[nodiscard]] std::chrono::sys_seconds expiry() const;

  // Adds to the certificates that are refused, from now on and on connections that exist.
  Result<> revoke(std::string_view list_pem) const { return revocations_->add(list_pem, *authority_); }
  [[nodiscard]] const Revocations& revocations() const { return *revocations_; }
  [[nodiscard]] bool is_revoked() const { return revocations_->standing_of(*certificate_).revoked(); }

  // Whose it is and whether it is revoked, without a secret. Fails unless the authority has signed it.
  [[nodiscard]] Result<Acquaintance> recognize(X509& certificate) const;

  // Makes a TLS context show this certificate, and check the peer's if it shows one.
  void apply_to(SSL_CTX& context) const;

  [[nodiscard]] Bytes certificate() const override { return der_; }
  [[nodiscard]] Result<Acquaintance> meet(Bytes certificate) const override;
  [[nodiscard]] Buffer sign(Bytes message) const override;
  [[nodiscard]] std::optional<Identity> signer_of(Bytes message, Bytes signature,
                                                  Bytes certificate) const override;

 private:
  [[nodiscard]] Result<Identity> verify(X509& certificate) const;

  PrivateKey key_;
  Certificate certificate_;
  Certificate authority_;
  Owned<X509_STORE, X509_STORE_free> store_{X509_STORE_new()};
  Identity identity_;
  Buffer der_;
  std::shared_ptr<Revocations> revocations_ = std::make_shared<Revocations>();
};

// Makes a TLS context speak only TLS 1.3, and check the peer's certificate against this authority alone.
void trust_only(SSL_CTX& context, X509& authority);

// Who has proved to be at the other end of a connection whose context has been through trust_only().
std::optional<Identity> peer_of(const SSL& connection);

}  // namespace perch::security
