// `perch trace`: makes the frame that was described, and puts the forwarder's account of it into words.

#include "config/circuit_key_text.h"
#include "config/forms.h"
#include "config/text.h"
#include "forwarding/between_pes.h"
#include "forwarding/exit.h"
#include "forwarding/flow.h"
#include "sandbox/arguments.h"
#include "sandbox/show.h"
#include "wire/dhcp.h"
#include "wire/mpls.h"

namespace perch::sandbox {
namespace {

using forwarding::Direction;
using forwarding::Interface;
using forwarding::Interfaces;
using forwarding::Stage;
using nlohmann::json;
using wire::Protocol;

constexpr size_t kTcpHeaderBytes = 20;
constexpr uint16_t kDhcpPacketBytes = 328;

// Those that packets go by, which in a recovery are the gate's.
struct Routes {
  Time now;
  const routing::Table& table;
  const forwarding::Forwarder& forwarder;

  [[nodiscard]] routing::Match to(const IpAddress& address) const {
    if (const auto* at_gate = forwarder.gate_route(now, address))
      return {at_gate->prefix, at_gate->next_hops};
    return {table.longest_match(address), table.lookup(address)};
  }
};

struct Specimen {
  const Interface* in = nullptr;
  wire::IpHeader header;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint16_t size = 0;  // with the IP header

  [[nodiscard]] bool is_dhcp_request() const {
    return header.protocol == Protocol::udp && destination_port == wire::dhcp_server_port(header.family());
  }
};

Protocol read_protocol(Arguments& arguments, Family family) {
  const std::string name = arguments.text("protocol");
  if (name.empty() || name == "icmp" || name == "icmpv6") return wire::icmp_protocol(family);
  if (name == "tcp" || name == "udp") return name == "tcp" ? Protocol::tcp : Protocol::udp;
  Arguments numbered(json{{"protocol", name}});
  const auto number = numbered.number<uint8_t>("protocol", 0, 0, 255);
  arguments.require(!numbered.problem(), fail("protocol: '{}' is not icmp, tcp, udp or a number", name));
  return Protocol{number};
}

uint8_t read_dscp(Arguments& arguments) {
  const std::string text = arguments.text("dscp");
  const std::optional<uint8_t> dscp = config::parse_dscp(text);
  arguments.require(dscp || text.empty(),
                    fail("dscp: '{}' is not a name such as ef, or a number up to 63", text));
  return dscp.value_or(0);
}

// Unless it is named, the circuit is the one by which the source is reached.
const Interface* find_circuit(const Routes& routes, const Interfaces& interfaces, const std::string& name,
                              const IpAddress& source) {
  for (const Interface& interface : interfaces.all()) {
    if (interface.name() == name) return &interface;
  }
  const auto back = routes.to(source).next_hops;
  if (!name.empty() || back.empty()) return nullptr;
  return back[0].kind == routing::NextHop::Kind::backbone ? &interfaces.core()
                                                          : interfaces.find(back[0].circuit);
}

Result<Specimen> read_specimen(const Routes& routes, const Interfaces& interfaces, const json& given) {
  Arguments arguments(given);
  const auto source = arguments.address("source");
  const auto destination = arguments.address("destination");
  arguments.require(source && destination && source->family == destination->family,
                    fail("it takes a source and a destination of one family"));
  Specimen specimen{.header = {source.value_or(IpAddress{}), destination.value_or(IpAddress{})}};
  specimen.header.protocol = read_protocol(arguments, specimen.header.family());
  specimen.header.ttl = arguments.number<uint8_t>("ttl", 64, 0, 255);
  specimen.header.traffic_class = read_dscp(arguments) << 2;
  if (arguments.text("may_fragment") == "true") specimen.header.fragmentation = 0;
  specimen.source_port = arguments.number<uint16_t>("source_port", 49152, 0, UINT16_MAX);
  specimen.destination_port = arguments.number<uint16_t>("port", 443, 0, UINT16_MAX);
  specimen.size =
      arguments.number<uint16_t>("size", specimen.is_dhcp_request() ? kDhcpPacketBytes : 100, 60, 9000);
  const std::string circuit = arguments.text("circuit");
  specimen.in = find_circuit(routes, interfaces, circuit, specimen.header.source);
  arguments.require(specimen.in != nullptr,
                    circuit.empty()
                        ? fail("circuit: name it, as no route leads back to {}", specimen.header.source)
                        : fail("circuit: there is none called '{}'", circuit));
  if (const auto problem = arguments.problem()) return *problem;
  return specimen;
}

void write_transport(MutableBytes room, const Specimen& specimen) {
  const wire::IpHeader& header = specimen.header;
  if (header.protocol == wire::icmp_protocol(header.family())) {
    const Buffer data(room.size() - wire::kIcmpHeaderBytes);
    return wire::write_icmp(room, header, {wire::kEchoRequest.in(header.family()), 0, data});
  }
  Writer out(room);
  wire::write_udp(out, specimen.source_port, specimen.destination_port, room.size() - wire::kUdpHeaderBytes);
  if (specimen.is_dhcp_request()) out.u8(1);  // BOOTREQUEST, or Solicit
  if (header.protocol == Protocol::udp) wire::seal_udp(header, room);
  if (header.protocol != Protocol::tcp) return;
  constexpr uint16_t kSyn = 0x02;
  store_be<uint16_t>(&room[12], kTcpHeaderBytes / 4 << 12 | kSyn);
  store_be(&room[16], wire::transport_checksum(header, room));
}

// A packet from the backbone is taken to come from the PE by which its source is reached.
Ipv4Address sending_pe(const Routes& routes, const IpAddress& source) {
  const auto back = routes.to(source).next_hops;
  return forwarding::lead_to_backbone(back) ? back[0].address.v4() : Ipv4Address{};
}

// And under the label that we have given that PE.
config::Label arriving_label(const Routes& routes, const Interfaces& interfaces, const IpAddress& source) {
  const auto back = routes.to(source).next_hops;
  return !back.empty() && back[0].is_internet ? config::public_label(interfaces.label()) : interfaces.label();
}

Buffer make_frame(const Routes& routes, const Interfaces& interfaces, const Specimen& specimen) {
  const bool labelled = specimen.in->core;
  const Family family = specimen.header.family();
  const Ipv4Address pe = sending_pe(routes, specimen.header.source);
  const bool is_from_asbr = labelled && interfaces.is_asbr(pe);
  const size_t overhead = is_from_asbr ? wire::kMplsEntryBytes : labelled ? wire::kMplsInUdpBytes : 0;
  Buffer frame(wire::kEthernetHeaderBytes + overhead + specimen.size);
  Writer out(frame);
  MacAddress sender = interfaces.mac();
  sender.octets.back() ^= 1;  // any but ours
  if (is_from_asbr) sender = routes.forwarder.mac_on_core(pe).value_or(sender);
  const bool is_broadcast = !labelled && specimen.header.destination == wire::kLimitedBroadcast;
  wire::write_ethernet(
      out, {is_broadcast ? MacAddress::broadcast() : interfaces.mac(), sender,
            is_from_asbr ? wire::EtherType::mpls : wire::ether_type(labelled ? Family::ipv4 : family)});
  const wire::MplsEntry entry{raw(arriving_label(routes, interfaces, specimen.header.source))};
  if (is_from_asbr) {
    wire::write_mpls(out, entry);
  } else if (labelled) {
    wire::write_mpls_in_udp(out, {.source = pe, .destination = interfaces.core_address(), .entry = entry},
                            specimen.size);
  }
  const size_t payload_bytes = specimen.size - wire::ip_header_bytes(family);
  wire::write_ip(out, specimen.header, payload_bytes);
  write_transport(out.extend(payload_bytes), specimen);
  return frame;
}

std::string describe_acl(const config::Acl& acl, const wire::IpPacket& packet) {
  const config::AclRule* rule = forwarding::deciding_rule(acl, packet);
  if (rule == nullptr) return fmt::format("no rule of {} permits it", acl.name);
  return fmt::format("rule {} of {} {} it", rule - acl.rules.data() + 1, acl.name,
                     rule->action == config::AclAction::permit ? "permits" : "denies");
}

class Narrator {
 public:
  Narrator(const Routes& routes, const Interfaces& interfaces, const Interface& in,
           const wire::IpPacket& packet, const forwarding::Trace& trace)
      : routes_(routes),
        interfaces_(interfaces),
        in_(in),
        out_(interfaces.find(trace.exit)),
        packet_(packet),
        trace_(trace) {}

  [[nodiscard]] json tell() const {
    json steps = json::array();
    for (const Stage stage : trace_.stages) {
      const bool fails = trace_.drop && stage == trace_.stages.back();
      steps.push_back({{"step", boost::describe::enum_to_string(stage, "")},
                       {"passed", !fails},
                       {"detail", describe(stage)}});
    }
    json answer{{"steps", std::move(steps)}, {"verdict", verdict()}, {"sent", json::array()}};
    if (trace_.drop) answer["reason"] = to_string(*trace_.drop);
    if (trace_.next_hop) answer["next_hop"] = next_hop_json(interfaces_, *trace_.next_hop);
    for (const auto& [port, frame] : trace_.sent) answer["sent"].push_back(describe(port, frame));
    return answer;
  }

 private:
  [[nodiscard]] const char* verdict() const {
    if (trace_.drop) return "dropped";
    if (trace_.stages.back() == Stage::local) return trace_.for_control ? "delivered" : "answered";
    return trace_.sent.empty() ? "held" : "forwarded";
  }

  [[nodiscard]] std::string describe(Stage stage) const {
    switch (stage) {
      case Stage::receive:
        return fmt::format("{} bytes on {}, {}", packet_.bytes.size(), in_.name(), config::describe(in_.vni));
      case Stage::label:
        return fmt::format("under the sandbox's label, {}{}",
                           raw(arriving_label(routes_, interfaces_, packet_.source)), describe_sender());
      case Stage::local:
        return fmt::format("{} is the sandbox's own", packet_.destination);
      case Stage::dhcp_relay:
        if (!in_.relays_dhcp) return fmt::format("{} relays no DHCP", in_.name());
        return fmt::format("{} relays DHCP to {}", in_.name(),
                           fmt::join(in_.circuit->unpack().dhcp_relay, ", "));
      case Stage::martian:
        return "neither address may be a martian";
      case Stage::urpf:
        return fmt::format("{}: {}", in_.urpf == config::Urpf::strict ? "strict" : "loose",
                           describe_match(packet_.source, routes_.to(packet_.source).prefix));
      case Stage::acl_in:
        return describe_acl(*in_.acl_in, packet_);
      case Stage::policer:
        return (in_.rate(Direction::in).kbps == 0 ? "" : describe_rate(in_, Direction::in) + ", and ") +
               "the customer's data_pps" + describe_class(in_, Direction::in);
      case Stage::policer_out:
        return fmt::format("{} toward {}{}", describe_rate(*out_, Direction::out), out_->name(),
                           describe_class(*out_, Direction::out));
      case Stage::ttl:
        return fmt::format("it arrives with {}", packet_.ttl);
      case Stage::route:
        return describe_match(packet_.destination, route().prefix) + describe_best_path() +
               describe_next_hop();
      case Stage::tunnel_port:
        return fmt::format("{} may be on the backbone, where UDP port {} ends tunnels", packet_.destination,
                           wire::kMplsInUdpPort);
      case Stage::acl_out:
        return describe_acl(*out_->acl_out, packet_);
      case Stage::mtu:
        return fmt::format("{} bytes, and {} takes {}{}", packet_.bytes.size(), out_->name(), trace_.mtu,
                           packet_.bytes.size() > trace_.mtu && trace_.stages.back() != Stage::mtu
                               ? ", so it is fragmented"
                               : "");
      case Stage::neighbour:
        return fmt::format("{} {}", trace_.neighbour,
                           trace_.sent.empty() ? "would have to be asked for" : "is known");
    }
    return {};
  }

  [[nodiscard]] std::string describe_sender() const {
    const Ipv4Address pe = sending_pe(routes_, packet_.source);
    if (pe == Ipv4Address{}) return ", if a known PE sends it: no route leads back to one";
    if (!interfaces_.is_asbr(pe)) return {};
    if (std::ranges::count(interfaces_.admitted_asbrs(), pe) == 0)
      return fmt::format(", from ASBR {}, which is not sent this customer's routes", pe);
    return fmt::format(", from ASBR {}{}", pe,
                       routes_.forwarder.mac_on_core(pe) ? "" : ", which has not answered ARP");
  }

  static std::string describe_rate(const Interface& circuit, Direction direction) {
    const uint32_t kbps = circuit.rate(direction).kbps;
    return kbps == 0 ? "any rate" : fmt::format("{} kbit/s", kbps);
  }

  [[nodiscard]] std::string describe_class(const Interface& circuit, Direction direction) const {
    const auto has_priority = [this](Direction way) {
      return trace_.policed[raw(way)] == forwarding::Policer::Verdict::priority;
    };
    const forwarding::SoldRate sold = circuit.rate(direction);
    if (sold.priority_dscps == 0) return {};
    const bool has_lost_dscp = direction == Direction::out && !has_priority(Direction::in) &&
                               in_.rate(Direction::in).is_in_class(packet_.traffic_class);
    const uint8_t traffic_class = has_lost_dscp ? 0 : packet_.traffic_class;
    if (!sold.is_in_class(traffic_class))
      return fmt::format("; DSCP {} is not in the priority class", traffic_class >> 2);
    return fmt::format("; DSCP {} is {} the priority class's {} kbit/s{}", traffic_class >> 2,
                       has_priority(direction) ? "within" : "beyond", sold.priority_kbps,
                       has_priority(direction) ? "" : ", so it becomes 0");
  }

  [[nodiscard]] const forwarding::GateRoutes::Route* gate_route() const {
    return routes_.forwarder.gate_route(routes_.now, packet_.destination,
                                        in_.core ? sending_pe(routes_, packet_.source) : Ipv4Address{});
  }

  [[nodiscard]] routing::Match route() const {
    if (const auto* at_gate = gate_route()) return {at_gate->prefix, at_gate->next_hops};
    if (!in_.core) return routes_.to(packet_.destination);
    return forwarding::lookup_from_backbone(routes_.table, interfaces_.config(), packet_.destination,
                                            sending_pe(routes_, packet_.source));
  }

  static std::string describe_match(const IpAddress& address, const std::optional<Prefix>& match) {
    return match ? fmt::format("{} matches {}", address, *match)
                 : fmt::format("{} matches no route", address);
  }

  // Only what is out of the ordinary.
  [[nodiscard]] std::string describe_best_path() const {
    if (gate_route() != nullptr && gate_route()->is_last) return ", a last route that only the gate has";
    const std::optional<Prefix> prefix = route().prefix;
    const auto part = prefix ? routes_.table.read_part(*prefix, {.bytes = 1}) : std::nullopt;
    if (!part || !trace_.next_hop) return {};
    const routing::PathReport& best = part->route.paths.front();
    std::string text;
    if (best.distance > config::kStaticDistance)
      text += fmt::format(", static at distance {}", *best.distance);
    if (best.validity)
      text += fmt::format(", RPKI {}", config::Form<config::Validity>::print(*best.validity));
    if (best.via.indirect) text += fmt::format(", BGP next hop {}", *best.via.indirect);
    return text;
  }

  [[nodiscard]] std::string describe_next_hop() const {
    using Kind = routing::NextHop::Kind;
    if (!trace_.next_hop) return {};
    const routing::NextHop& next = *trace_.next_hop;
    std::string text =
        next.kind == Kind::discard     ? ", which discards"
        : next.kind == Kind::connected ? ", connected"
        : next.kind == Kind::backbone
            ? fmt::format(", to {} {} under label {}", interfaces_.is_asbr(next.address.v4()) ? "ASBR" : "PE",
                          next.address, raw(next.label))
            : fmt::format(", via {}", next.address);
    if (next.is_backup) return text + " (the backup)";
    const auto choices = std::ranges::count(route().next_hops, false, &routing::NextHop::is_backup);
    return choices > 1 ? fmt::format("{} (this flow's, of {} next hops)", text, choices) : text;
  }

  // Read from the frame that would leave.
  [[nodiscard]] json describe(wire::Port port, Bytes frame) const {
    const Interface& on = *interfaces_.find(port.vni);
    const wire::EthernetFrame ethernet = wire::parse_ethernet(frame).value();
    const bool is_tunnel = on.core && ethernet.type != wire::EtherType::mpls;
    const wire::IpPacket packet = (is_tunnel ? wire::parse_ip(ethernet.payload.subspan(wire::kMplsInUdpBytes))
                                             : wire::parse_ip_or_labelled(ethernet))
                                      .value();
    json row{{"circuit", on.name()},
             {"source", to_string(packet.source)},
             {"destination", to_string(packet.destination)},
             {"ttl", packet.ttl},
             {"dscp", packet.traffic_class >> 2},
             {"size", packet.bytes.size()}};
    config::add_circuit_key(row, port.vni);
    if (is_tunnel) row["tunnel_dscp"] = wire::traffic_class_of(ethernet.payload) >> 2;
    if (on.core && !is_tunnel) row["label_class"] = wire::parse_mpls(ethernet.payload).value().traffic_class;
    if (trace_.drop || trace_.stages.back() == Stage::local) {
      row["icmp"] = wire::describe(packet.family(), wire::parse_icmp(packet).value().kind);
    } else {
      row["mac"] = to_string(ethernet.destination);
      row["switch"] = to_string(port.via);
    }
    return row;
  }

  const Routes& routes_;
  const Interfaces& interfaces_;
  const Interface& in_;
  const Interface* out_;
  const wire::IpPacket& packet_;
  const forwarding::Trace& trace_;
};

}  // namespace

Result<json> show_trace(Time now, const routing::Table& table, const Interfaces& interfaces,
                        const forwarding::Forwarder& forwarder, const wire::SwitchMtus& mtus,
                        const json& arguments) {
  const Routes routes{now, table, forwarder};
  const auto specimen = read_specimen(routes, interfaces, arguments);
  if (!specimen) return specimen.error();
  const Buffer frame = make_frame(routes, interfaces, *specimen);
  const wire::IpPacket packet = wire::parse_ip(Bytes(frame).last(specimen->size)).value();
  const forwarding::Trace trace = forwarder.trace(now, {{specimen->in->vni}, frame}, mtus);
  return Narrator(routes, interfaces, *specimen->in, packet, trace).tell();
}

}  // namespace perch::sandbox
