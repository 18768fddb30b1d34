#pragma once

// The answers to `perch show`, as docs/api.md describes them.
//
// Each function answers one slice, which takes a few hundred microseconds at most, whatever the customer's
// routes and config. If there is more, the slice has a `next`. The host joins slices into a page.

#include <nlohmann/json.hpp>

#include "base/result.h"
#include "bgp/speaker.h"
#include "border/border.h"
#include "forwarding/forwarder.h"

namespace perch::sandbox {

struct Question {
  static constexpr size_t kMaxLimit = 500;  // rows in a page
  static constexpr size_t kDefaultLimit = 100;
  static constexpr size_t kSliceRows = 20;
  static constexpr char kPathMark = '~';  // in a cursor that points among the paths of one prefix

  enum class View : uint8_t { table, received, advertised };

  std::optional<Prefix> within;      // "prefix", if it has a length
  std::optional<IpAddress> address;  // "prefix", if it has none
  std::optional<IpAddress> peer;
  std::string circuit;  // of `peer`, for what it is advertised
  View view = View::table;
  std::string after;  // the `next` of the page before
  size_t limit = kSliceRows;

  // For lists in the order of circuit and address. A count of rows would shift as others come and go.
  [[nodiscard]] Result<bgp::PeerKey> first_row() const;
  [[nodiscard]] Error bad_cursor() const;
};

class ControlPlane;

Result<nlohmann::json> show_peers(Time now, const ControlPlane& control, const Question& question);
Result<nlohmann::json> show_history(Time now, const bgp::SessionHistory& history, const Question& question);

Result<nlohmann::json> show_advertised(const routing::Table& table, const bgp::Speaker& speaker,
                                       const Question& question);
Result<nlohmann::json> show_routes(const routing::Table& table, const forwarding::Interfaces& interfaces,
                                   const Question& question);
Result<nlohmann::json> show_routes(const border::Border& border, const forwarding::Interfaces& interfaces,
                                   const Question& question);
Result<nlohmann::json> show_claims(const border::Rib& rib, const Question& question);  // for the leader
Result<nlohmann::json> show_fib(const routing::Table& table, const forwarding::Interfaces& interfaces,
                                const Question& question);
Result<nlohmann::json> show_circuits(const forwarding::Interfaces& interfaces,
                                     const forwarding::Meters& meters, const Question& question);
Result<nlohmann::json> show_neighbours(const forwarding::Links& links, const Question& question);

Result<nlohmann::json> show_explanation(const routing::Table& table, const forwarding::Interfaces& interfaces,
                                        const bgp::Speaker& speaker, const Question& question);
Result<nlohmann::json> show_trace(Time now, const routing::Table& table,
                                  const forwarding::Interfaces& interfaces,
                                  const forwarding::Forwarder& forwarder, const wire::SwitchMtus& mtus,
                                  const nlohmann::json& arguments);

nlohmann::json next_hop_json(const forwarding::Interfaces& interfaces, const routing::NextHop& next);
nlohmann::json change_json(Time now, const bgp::SessionChange& change);
// The likeliest cause, for the row of a peer that is not established.
std::string why_down(const nlohmann::json& peer, Vni circuit, const forwarding::Links& links);

}  // namespace perch::sandbox
