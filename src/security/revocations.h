#pragma once

// The certificates that a site's authority has taken back, from its revocation lists (RFC 5280, section 5).
//
// Whoever has accepted a certificate keeps its Standing, and looks at that before each use. So a list that
// comes later ends the connections that exist, and nobody has to go and find them.

#include <map>
#include <mutex>
#include <set>

#include "security/openssl.h"

namespace perch::security {

// For any number of threads.
class Revocations : public std::enable_shared_from_this<Revocations> {
 public:
  // Takes one list or several. Fails unless `authority` has signed them. Nothing is ever taken off, so an old
  // list does no harm.
  Result<> add(std::string_view list_pem, X509& authority);

  // Only for a certificate that the authority has signed, since each is remembered.
  [[nodiscard]] Standing standing_of(const X509& certificate);

  // Makes a TLS context refuse them. The context keeps this alive.
  void apply_to(SSL_CTX& context);

  [[nodiscard]] size_t count() const;
  // The lists that together name them all, the longest first. As a rule that is one, but each copy of the
  // site's folder keeps a list of its own.
  [[nodiscard]] std::string latest_pem() const;
  [[nodiscard]] bool has_more_than(std::string_view added_pem) const;

 private:
  std::shared_ptr<std::atomic<bool>> flag_of(const std::string& serial);

  mutable std::mutex mutex_;
  std::map<std::string, std::shared_ptr<std::atomic<bool>>> revoked_;  // by serial number
  size_t count_ = 0;
  std::map<std::string, std::set<std::string>> lists_;  // the serial numbers in each, by its PEM
};

// Of the peer's certificate, by the Revocations that were applied to the connection's context.
Standing standing_of_peer(const SSL& connection);

}  // namespace perch::security
