#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "base/address.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"

namespace perch::security {

enum class NodeRole : uint8_t { host, io, controller };

inline constexpr std::array<std::string_view, 3> kNodeRoleNames{"host", "io", "controller"};
inline std::string_view name_of(NodeRole role) { return kNodeRoleNames.at(raw(role)); }

// For nodes, racks, sites and tokens: what is safe in a path, a log line and a certificate.
inline constexpr std::string_view kNameRule =
    "up to 63 letters, digits, '-', '_' or '.', starting with a letter or digit";
[[nodiscard]] bool is_name(std::string_view text);

// What a node's certificate says of it.
struct Identity {
  std::string name;
  NodeRole role = NodeRole::host;
  Ipv4Address address;

  bool operator==(const Identity&) const = default;
};

// Whether a certificate has been revoked, by now; see revocations.h.
struct Standing {
  std::shared_ptr<const std::atomic<bool>> flag;

  [[nodiscard]] bool revoked() const { return flag && flag->load(std::memory_order_relaxed); }
};

using Secret = std::array<uint8_t, 32>;

// Another node, and a secret that only it and this one can work out.
struct Acquaintance {
  Identity identity;
  Secret secret{};
  Standing standing;
};

// What the fabric needs of a node's credentials. The simulator has a kind that costs no curve arithmetic.
class Introducer {
 public:
  virtual ~Introducer() = default;

  [[nodiscard]] virtual Bytes certificate() const = 0;

  // Fails unless the site's authority has signed it, and it is in date and not revoked.
  [[nodiscard]] virtual Result<Acquaintance> meet(Bytes certificate) const = 0;

  // For a statement that a third node must be able to check.
  [[nodiscard]] virtual Buffer sign(Bytes message) const = 0;

  // Nothing unless the signature fits the certificate, and the site's authority has signed that. A revoked
  // certificate passes, as what a node signed before its revocation may still be needed to replace it.
  [[nodiscard]] virtual std::optional<Identity> signer_of(Bytes message, Bytes signature,
                                                          Bytes certificate) const = 0;
};

}  // namespace perch::security
