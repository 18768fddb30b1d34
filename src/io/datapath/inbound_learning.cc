// The part of Inbound that sees to it that the switches learn a customer's new gate.
//
// A straggler is a unicast frame that a switch sends to the old gate. If the switch floods, the new gate says
// so, and the old gate stops in its usual time. Otherwise the new gate prompts the sandbox to speak to that
// switch. It says nothing itself, so that only an owner can draw a switch to a gate.

#include "io/datapath/inbound.h"

namespace perch::io {
namespace {

using Kind = ownership::Steering::Kind;

constexpr Duration kReminderGap = 200ms;   // and the first announcements have had their effect by then
constexpr Duration kAnnouncingTakes = 3s;  // see forwarding/neighbours.cc
constexpr Duration kQuiet = 2s;
constexpr int kTimesUntilFlooding = 3;

uint64_t digest_of(const wire::Frame& frame) { return std::hash<std::string_view>()(text_of(frame.bytes)); }

}  // namespace

// At the old gate.
[[gnu::noinline]] void Inbound::on_straggler(Time now, Customer& customer, const wire::Frame& frame) {
  // The switch may have flooded once and stopped, or have sent to this node alone while it was not the gate.
  if (now < customer.left_at + kAnnouncingTakes ||
      flooding_.has_flooded_since(customer.left_at + kReminderGap, frame.port, customer.attachment.mac()))
    return;
  customer.gate.keep_relaying(now);
  customer.unheeded_until = now + kQuiet;
  if (now < customer.left_at + ownership::kLongestRelay || customer.unheeding_switch != Ipv4Address{}) return;
  customer.unheeding_switch = frame.port.via;
  unheeded_.push_back(customer.id);
}

// At the new gate.
bool Inbound::answer_straggler(Time now, Customer& customer, const Circuit& circuit, const wire::Frame& frame,
                               node::Link& by) {
  const wire::Port port = frame.port;
  // The customer has moved on, and its gate answers only this node. The gate before this one must be told
  // too.
  if (customer.steering == Kind::relay &&
      flooding_.has_flooded_since(customer.left_at + kReminderGap, port, customer.attachment.mac())) {
    Time& told_at = customer.straggling[wire::digest(port)].reminded_at;
    if (now < told_at + kReminderGap) return false;
    told_at = now;
    fabric_.add(by, {wire::RecordKind::flooding, customer.id, {}, port}, 0);
  }
  if (customer.steering != Kind::open || now < customer.opened_at + kReminderGap ||
      circuit.find_switch(port.via) == nullptr)
    return false;
  Customer::Straggling& seen = customer.straggling[wire::digest(port)];
  seen.came_both_ways |= seen.direct && !seen.came_both_ways && *seen.direct == digest_of(frame);
  if (now < seen.reminded_at + kReminderGap) return false;
  seen.reminded_at = now;
  seen.relayed = digest_of(frame);
  seen.direct.reset();
  customer.sample_frames(now + kQuiet);  // for the direct copy of the next straggler
  customer.relayed_until = std::max(customer.relayed_until, now + ownership::kLongestRelay);
  // Only what is seen now may end the relay: the switch may have begun to flood, or ceased to, since the
  // move.
  seen.times_both_ways = std::exchange(seen.came_both_ways, false) ? seen.times_both_ways + 1 : 0;
  if (seen.times_both_ways >= kTimesUntilFlooding) {
    flooding_.note(now, port, customer.attachment.mac());
    fabric_.add(by, {wire::RecordKind::flooding, customer.id, {}, port}, 0);
  }
  return true;
}

void Inbound::on_stray_frames(Time now, const proto::StrayFrames& strays) {
  for (const proto::StrayFrames::Frame& stray : strays.frames()) {
    std::array<uint8_t, wire::kEthernetHeaderBytes> header{};
    if (stray.destination().size() != sizeof(MacAddress)) continue;
    std::ranges::copy(bytes_of(stray.destination()), header.begin());
    const wire::Frame frame{{Vni{stray.vni()}, {stray.switch_address()}}, header};
    const auto [customer, circuit] = classifier_.classify(frame);
    if (customer == nullptr || customer->steering != Kind::open ||
        now < customer->opened_at + kAnnouncingTakes || !customer->attachment.admit(*circuit, frame))
      continue;
    if (!customer->bypass) customer->bypass = std::make_unique<BypassWatch>();
    customer->inspect_frames(now);
    if (customer->bypass->on_stray(now, frame.port)) remind_switch(now, *customer, *circuit, frame.port.via);
    unheeded_.push_back(customer->id);
  }
}

[[gnu::noinline]] void Inbound::end_bypass(Customer& customer, wire::Port port) {
  if (customer.bypass->on_unicast(port)) unheeded_.push_back(customer.id);
}

// That some frames come directly proves no flooding: of two switches that share an address, one may have
// followed.
void Inbound::note_direct(Customer& customer, const wire::Frame& frame) {
  const auto found = customer.straggling.find(wire::digest(frame.port));
  if (found == customer.straggling.end() || found->second.came_both_ways) return;
  Customer::Straggling& seen = found->second;
  const uint64_t digest = digest_of(frame);
  seen.came_both_ways = digest == seen.relayed;
  if (!seen.direct) seen.direct = digest;
}

void Inbound::on_switch_back(Time now, Customer& customer, Ipv4Address its_switch, Time answered_at) {
  const bool has_missed_it = answered_at < customer.opened_at + kAnnouncingTakes;
  if (customer.steering != Kind::open || !has_missed_it) return;
  const auto remind = [&](const Circuit& circuit) {
    if (circuit.find_switch(its_switch) != nullptr) remind_switch(now, customer, circuit, its_switch);
  };
  remind(customer.attachment.core());
  std::ranges::for_each(customer.attachment.circuits(), remind);
}

void Inbound::remind_switch(Time now, Customer& customer, const Circuit& circuit, Ipv4Address its_switch,
                            bool draws_answer) {
  if (circuit.addresses.empty()) return;
  Buffer prompt = make_prompt(circuit.addresses.front(), reachability_.mac_toward(its_switch));
  if (draws_answer)
    std::ranges::copy(customer.attachment.mac().octets, prompt.begin());  // see Links::on_frame()
  dispatcher_.send_prompt(now, customer, {{circuit.vni, its_switch}, prompt});
}

}  // namespace perch::io
