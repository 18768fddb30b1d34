#pragma once

// The seam between the table, which knows what a peer is owed, and BGP, which knows how to say it.

#include <absl/functional/function_ref.h>

#include "base/cost.h"
#include "config/backbone_filter.h"
#include "routing/packed_prefixes.h"
#include "routing/policy.h"
#include "routing/route.h"

namespace perch::routing {

// What a session does to the attributes that it sends. The table only keeps and compares it. Peers with equal
// ones share work, so it holds nothing that is a peer's alone, such as our address on its circuit.
struct Rewrite {
  bool internal = false;
  bool four_byte_as = true;
  bool long_lived_stale = false;  // the peer may be sent LLGR_STALE routes
  bool graceful_shutdown = false;
  Asn asn = 0;
  std::optional<Asn> local_as;
  std::optional<Asn> as_override;        // the peer's AS, to be replaced by ours
  std::optional<Asn> remove_private_as;  // the peer's AS, which stays so that the peer can see a loop
  std::vector<ExtendedCommunity> targets;
  std::optional<ExtendedCommunity> mark;   // of a sandbox, or against loops; added like a target
  Shared<Tenancy> tenancy;                 // named on the route if `internal`
  config::BackboneFilter backbone_filter;  // applies if `internal`

  bool operator==(const Rewrite&) const = default;
};

// Which routes a peer is sent, and how. It is never sent its own routes.
struct ExportView {
  ByFamily<bool> families;
  bool default_originate = false;  // in place of the table's default route, whatever the policy says
  Policy policy;
  std::optional<ExtendedCommunity> site_of_origin;  // routes that carry it are not sent
  Rewrite rewrite;

  bool operator==(const ExportView&) const = default;
};

// A best route that the export policy has accepted.
struct Offer {
  Family family;
  Protocol learned_by;      // an originated default is a static route
  Attributes& attributes;   // as imported; the renderer may change them as it likes
  const config::Set& edit;  // what the export policy sets, not yet applied
};

// Appends the attributes, encoded, to `out`; or appends nothing if the route must not be sent (NO_EXPORT,
// iBGP to iBGP, too large). Results are cached and compared, so they must depend on the arguments alone.
using Renderer = absl::FunctionRef<void(const Rewrite& rewrite, const Offer& offer, Buffer& out)>;

// Prefixes to announce with the same attributes, or to withdraw. They may need several UPDATEs.
struct Batch {
  Family family;
  Bytes attributes;  // as rendered; empty for a withdrawal
  Bytes prefixes;    // packed
  size_t count;

  void for_each_prefix(auto&& action) const { for_each_packed(family, prefixes, action); }
};

// How much one pull may do. It stops at the first convenient point after any of these is reached, and in any
// case at the first prefix after twice the cost or the bytes.
struct PullLimit {
  PullLimit(size_t most_prefixes) : prefixes(most_prefixes) {}  // NOLINT(google-explicit-constructor)

  size_t prefixes;
  size_t bytes = 64 << 10;  // of UPDATEs, roughly
  Cost cost = 600 * kMicrosecond;
};

// Must not call the table.
using BatchSink = absl::FunctionRef<void(const Batch& batch)>;

// Is told of another peer that is owed just the batches of a pull, and says whether it has been sent them.
using Sharer = absl::FunctionRef<bool(PeerId peer)>;

}  // namespace perch::routing
