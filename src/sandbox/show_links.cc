#include "config/circuit_key_text.h"
#include "sandbox/control_plane.h"
#include "sandbox/show.h"

namespace perch::sandbox {
namespace {

using forwarding::Interface;
using nlohmann::json;

// Makes one page from rows that are offered in order.
class Page {
 public:
  static Result<Page> open(const Question& question) {
    const auto first = question.first_row();
    if (!first) return first.error();
    return Page(*first, question.limit);
  }

  void offer(const bgp::PeerKey& key, const auto& make_row) {
    if (next_ || key < first_) return;
    if (rows_.size() < limit_) return rows_.push_back(make_row());
    next_ = key;
  }

  json close(const char* name) {
    json page{{name, std::move(rows_)}};
    if (next_) page["next"] = next_->cursor();
    return page;
  }

 private:
  Page(const bgp::PeerKey& first, size_t limit) : first_(first), limit_(limit) {}

  bgp::PeerKey first_;
  size_t limit_;
  std::optional<bgp::PeerKey> next_;
  json rows_ = json::array();
};

json drops_json(const forwarding::DropCounts& drops) {
  json counts = json::object();
  for (const auto& [reason, count] : drops) counts[std::string(to_string(reason))] = count;
  return counts;
}

json circuit_json(const Interface& interface) {
  constexpr std::array kUrpfModes{"off", "loose", "strict"};
  json addresses = json::array();
  for (const Prefix& address : interface.circuit->addresses) addresses.push_back(to_string(address));
  const config::Circuit circuit = interface.circuit->unpack();
  json row{{"name", circuit.name},           {"addresses", std::move(addresses)},
           {"mtu", interface.mtu},           {"acl_in", circuit.acl_in},
           {"acl_out", circuit.acl_out},     {"urpf", kUrpfModes[raw(interface.urpf) % kUrpfModes.size()]},
           {"rate_kbps", circuit.rate_kbps}, {"rate_out_kbps", circuit.rate_out_kbps}};
  config::add_circuit_key(row, circuit.vni);
  for (const IpAddress& server : circuit.dhcp_relay) row["dhcp_relay"].push_back(to_string(server));
  if (circuit.router_advertisements) row["router_advertisements"] = true;
  if (circuit.priority)
    row["priority"] = {{"dscp", circuit.priority->dscp}, {"rate_kbps", circuit.priority->rate_kbps}};
  return row;
}

Vni circuit_of_peer(const forwarding::Interfaces& interfaces, const IpAddress& peer,
                    const std::string& named) {
  if (const forwarding::MultihopPeer* multihop = interfaces.multihop_peer(peer)) return multihop->circuit;
  for (const Interface& interface : interfaces.all()) {
    if (!named.empty() && !interface.core && interface.name() == named) return interface.vni;
  }
  const Interface* facing = interfaces.facing(peer);
  return facing != nullptr ? facing->vni : interfaces.core_vni();
}

json bfd_json(const forwarding::BfdSession& session) {
  constexpr std::array kStates{"admin_down", "down", "init", "up"};
  return {{"state", kStates[raw(session.state()) % kStates.size()]},
          {"interval_ms", session.transmit_interval() / 1ms},
          {"detection_ms", session.detection_time() / 1ms}};
}

json neighbour_json(const forwarding::Links& links, const Interface& on,
                    const forwarding::Neighbour& neighbour) {
  json row{{"address", to_string(neighbour.address)},
           {"circuit", on.name()},
           {"configured", neighbour.configured},
           {"state", "incomplete"}};
  if (neighbour.resolved) {
    const bool is_blocked = on.core && links.neighbours().is_blocked_gateway(neighbour);
    row["state"] = neighbour.is_silent() ? "silent" : is_blocked ? "not_forwarding" : "reachable";
    row["mac"] = to_string(neighbour.mac);
    row["switch"] = to_string(neighbour.via);
  }
  const routing::Adjacency adjacency{on.vni, neighbour.address};
  const forwarding::BfdSession* session = links.bfd(adjacency, wire::kBfdPort);
  if (session == nullptr) session = links.bfd(adjacency, wire::kMultihopBfdPort);
  if (session != nullptr && !on.core) row["bfd"] = bfd_json(*session);
  return row;
}

}  // namespace

Result<json> show_peers(Time now, const ControlPlane& control, const Question& question) {
  constexpr size_t kSlicePeers = 8;  // their rows are long
  const auto first = question.first_row();
  if (!first) return first.error();
  json page = control.with_bgp([&](const auto& bgp) {
    return bgp.describe_peers(now, {*first, std::min(question.limit, kSlicePeers), question.peer});
  });
  for (json& row : page["peers"]) {
    row["discontinuity_id"] = row.value("discontinuity_id", 0U) ^ control.discontinuity_id();
    const IpAddress peer = IpAddress::parse(row["peer"].get<std::string>()).value();
    const Vni circuit =
        circuit_of_peer(*control.links().interfaces(), peer, row.value("/options/circuit"_json_pointer, ""));
    if (!row.contains("session")) row["why_down"] = why_down(row, circuit, control.links());
    const auto changes = control.history().of(peer);
    const auto fall = std::ranges::find(changes.rbegin(), changes.rend(), bgp::ChangeKind::bgp_down,
                                        &bgp::SessionChange::kind);
    if (fall != changes.rend()) row["last_reset"] = change_json(now, *fall);
    if (row["role"] != "customer" && !control.config()->outline().border()) continue;
    if (const forwarding::BfdSession* session = control.links().bfd({circuit, peer}))
      row["bfd"] = bfd_json(*session);
  }
  return page;
}

Result<json> show_circuits(const forwarding::Interfaces& interfaces, const forwarding::Meters& meters,
                           const Question& question) {
  auto page = Page::open(question);
  if (!page) return page.error();
  for (const Interface& interface : interfaces.all()) {
    page->offer({interface.vni}, [&] { return circuit_json(interface); });
  }
  json answer = page->close("circuits");
  answer["forwarded_packets"] = meters.forwarded;
  answer["drops"] = drops_json(meters.drops);
  return answer;
}

Result<json> show_neighbours(const forwarding::Links& links, const Question& question) {
  auto page = Page::open(question);
  if (!page) return page.error();
  for (const Interface& interface : links.interfaces()->all()) {
    for (const forwarding::Neighbour& neighbour : links.neighbours().on(interface)) {
      if (question.within && !question.within->contains(neighbour.address)) continue;
      if (question.address && *question.address != neighbour.address) continue;
      page->offer({interface.vni, neighbour.address},
                  [&] { return neighbour_json(links, interface, neighbour); });
    }
  }
  return page->close("neighbours");
}

}  // namespace perch::sandbox
