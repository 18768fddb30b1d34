// What a sandbox's sessions have been through, and why one is down.

#include <absl/strings/numbers.h>

#include "sandbox/control_plane.h"
#include "sandbox/show.h"

namespace perch::sandbox {

using nlohmann::json;

json change_json(Time now, const bgp::SessionChange& change) {
  json row{{"sequence", change.sequence},
           {"age_s", to_seconds(now - change.at)},
           {"peer", to_string(change.peer)},
           {"kind", name_of(change.kind)}};
  if (!change.reason->empty()) row["reason"] = *change.reason;
  if (change.initiator != bgp::Initiator::none) row["by"] = name_of(change.initiator);
  return row;
}

// From the lowest layer up.
std::string why_down(const json& peer, Vni circuit, const forwarding::Links& links) {
  const json options = peer.value("options", json::object());
  const auto last_error = peer["last_error"].get<std::string>();
  if (options.contains("shutdown")) return "it is disabled";
  if (peer.contains("held_down")) return "held down: " + last_error;
  const IpAddress address = IpAddress::parse(peer["peer"].get<std::string>()).value();
  if (const auto* on = peer["role"] == "customer" ? links.interfaces()->find(circuit) : nullptr) {
    const forwarding::Neighbour* neighbour = links.neighbours().find(*on, address);
    if (neighbour != nullptr && (!neighbour->resolved || neighbour->is_silent())) {
      return fmt::format("it does not answer {} on circuit {}",
                         address.family == Family::ipv4 ? "ARP" : "neighbour discovery", on->name());
    }
  }
  if (!last_error.empty()) return last_error;
  if (peer["state"] == "OpenSent") return "it has accepted the connection, but sent no OPEN";
  if (peer["state"] == "OpenConfirm") return "it has sent an OPEN, but no KEEPALIVE";
  if (options.contains("passive")) return "the session is passive, and the peer has not connected";
  return "it has not answered on TCP port 179";
}

// The latest first. The cursor is the sequence number of the last row.
Result<json> show_history(Time now, const bgp::SessionHistory& history, const Question& question) {
  uint64_t before = UINT64_MAX;
  if (!question.after.empty() && !absl::SimpleAtoi(question.after, &before)) return question.bad_cursor();
  std::vector<const bgp::SessionChange*> changes;
  for (const bgp::SessionChange& change : question.peer ? history.of(*question.peer) : history.by_peer()) {
    if (change.sequence < before) changes.push_back(&change);
  }
  const auto shown = std::span(changes).first(std::min(changes.size(), question.limit));
  std::ranges::partial_sort(changes, changes.begin() + std::ssize(shown), std::greater{},
                            &bgp::SessionChange::sequence);
  json page{{"history", json::array()}};
  for (const bgp::SessionChange* change : shown) page["history"].push_back(change_json(now, *change));
  if (shown.size() < changes.size()) page["next"] = std::to_string(shown.back()->sequence);
  return page;
}

}  // namespace perch::sandbox
