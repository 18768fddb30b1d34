#include "io/bfd/bfd_engine.h"

#include "io/bfd/dead_next_hops.h"
#include "io/datapath/neighbour_proxy.h"
#include "io/tables/table_message.h"
#include "io/underlay/reachability.h"
#include "ownership/timing.h"
#include "wire/udp.h"

namespace perch::io {
namespace {

using Ending = fib::BfdEntry::Ending;
using ownership::Liveness;
using wire::BfdState;

constexpr uint32_t kShortestIntervalUs = 10'000;  // that a config can have

// So many of a customer's sessions draw one gap, and so keep leaving together. More could overflow the socket
// of a router that has them all.
constexpr int kSessionsInStep = 32;

constexpr size_t kUnsentInMessage = 200;

struct ShortFrame final : wire::FrameSink {
  MutableBytes add_frame(wire::Port to, size_t size) override {
    frame = {to, Bytes(room).first(size)};
    return MutableBytes(room).first(size);
  }

  std::array<uint8_t, 96> room{};
  wire::Frame frame;
};

struct Arrival {
  MacAddress mac;
  IpAddress source;
  uint16_t port = 0;
  wire::BfdPacket packet;
};

std::optional<Arrival> parse(const wire::Frame& frame) {
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  const auto ip =
      ethernet && !ethernet->destination.is_multicast() ? wire::parse_ip(*ethernet) : std::nullopt;
  if (!ip || ip->protocol != wire::Protocol::udp ||
      (ip->fragmentation & (wire::kMoreFragments | wire::kFragmentOffsetMask)) != 0)
    return std::nullopt;
  const auto udp = wire::parse_udp(ip->payload);
  if (!udp || (udp->destination_port != wire::kBfdPort && udp->destination_port != wire::kMultihopBfdPort))
    return std::nullopt;
  const auto packet = wire::parse_bfd(*ip, udp->destination_port);
  if (!packet) return std::nullopt;
  return Arrival{ethernet->source, ip->source, udp->destination_port, *packet};
}

// A multihop session may use any of the customer's own circuits.
bool may_come_by(const Customer& customer, const fib::BfdEntry& entry, Vni circuit) {
  const Vni core = customer.attachment.core().vni;
  return circuit == entry.circuit ||
         (entry.port == wire::kMultihopBfdPort && circuit != core && entry.circuit != core);
}

bool is_sound(const fib::BfdEntry& entry) {
  return entry.said.state == BfdState::up && !entry.said.final && entry.said.multiplier != 0 &&
         entry.in_force.desired_tx_us >= kShortestIntervalUs && entry.grace >= 0s && entry.grace < 24h &&
         (entry.port == wire::kBfdPort || entry.port == wire::kMultihopBfdPort) &&
         (!entry.hop || entry.source.family == entry.peer.family);
}

// Nothing if it may not leave.
const Circuit* write_frame(ShortFrame& out, const Customer& customer, const BfdSession& session,
                           wire::BfdPacket packet) {
  if (customer.bfd.has_grace)
    packet.multiplier = BfdGrace::multiplier_for(session.interval(), packet.multiplier);
  fib::add_bfd_frame(out, session.entry, packet);
  const Circuit* circuit = session.entry.hop ? customer.attachment.find_circuit(out.frame.port.vni) : nullptr;
  if (circuit == nullptr || customer.attachment.check_outbound(*circuit, out.frame.bytes)) return nullptr;
  if (session.via != Ipv4Address{}) out.frame.port.via = session.via;
  return circuit;
}

// From then on the thread counts as late.
Time kernel_replies_from(const BfdSession& session) { return session.sent_at + session.interval() * 5 / 4; }

Duration peers_interval(const BfdSession& session) {
  return std::max(session.heard.desired_tx_us, session.entry.said.required_rx_us) * 1us;
}

Ipv4Address switch_of(const BfdSession& session) {
  return session.via == Ipv4Address{} && session.entry.hop ? session.entry.hop->port.via : session.via;
}

// The kernel has no timer, so its packet waits for the peer's. That must leave the peer some time to spare.
void leave_to_kernel(Customer& customer, const BfdSession& session, const wire::Frame& frame,
                     MacAddress sender) {
  const fib::BfdEntry& entry = session.entry;
  const Duration interval = session.interval();
  const bool may_reply = entry.hop && entry.hop->port == frame.port && entry.hop->to == sender &&
                         wire::wants_periodic_packets(entry.said, session.heard) &&
                         interval * 3 / 2 + peers_interval(session) <= entry.said.multiplier * interval;
  ShortFrame out;
  const Circuit* circuit = may_reply ? write_frame(out, customer, session, entry.said) : nullptr;
  const Endpoint* its_switch = circuit != nullptr && circuit->framing == config::Framing::plain
                                   ? circuit->find_switch(frame.port.via)
                                   : nullptr;
  if (its_switch == nullptr) return customer.vrf->bfd().expect(frame);
  // A little less than the shortest gap, as the peer's packets are delayed unevenly.
  customer.vrf->bfd().expect(frame,
                             {{out.frame.bytes, *its_switch, interval * (wire::kShortestBfdGap - 5) / 100,
                               kernel_replies_from(session)}});
}

// Otherwise the sandbox may be minding the detection times itself.
bool is_owners_list(const Customer& customer) {
  return customer.bfd.is_complete &&
         (customer.bfd.epoch == customer.gate.epoch() || customer.gate.epoch() == Epoch{});
}

// BFD must not stay Up while nothing forwards.
bool may_send(Time now, const Customer& customer) {
  return customer.vrf && customer.vrf->has_lease(now) &&
         (customer.vrf->is_usable() || !customer.gate.all_hosts_are(Liveness::long_down));
}

fib::BfdEntry report_of(Time now, const BfdSession& session) {
  fib::BfdEntry entry = session.entry;
  entry.ending = session.ending;
  if (session.has_ended()) entry.ended_ago = now - session.ended_at;
  if (session.ending == Ending::by_peer) entry.heard = session.heard;
  return entry;
}

// On one of the node's beats if it can be, so that it needs no round of its own.
Time next_packet_at(const node::Fabric& fabric, Time last, const BfdSession& session, uint64_t draw) {
  const Duration interval = session.interval();
  const Time earliest = last + interval * wire::kShortestBfdGap / 100;
  const Time latest = last + interval * wire::longest_bfd_gap(session.entry.said.multiplier) / 100;
  const Time drawn = earliest + (latest - earliest) * static_cast<int64_t>(draw % 1024) / 1024;
  for (const Time from : {drawn, earliest}) {
    if (const Time beat = fabric.next_beat(from); beat <= latest) return beat;
  }
  return drawn;
}

}  // namespace

// One customer's turn.
struct BfdEngine::Round {
  Time now;
  Customer& customer;
  bool may_send = false;
  bool reaches_owner = false;  // and that knows these sessions
  std::optional<Time> read_until{};
  uint64_t draw = 0;
  int drawn_for = 0;
  fib::BfdUnsent unsent{};
  std::vector<fib::BfdEntry> endings{};
};

// An owner of release 0.2.1 runs BFD itself.
void BfdEngine::on_offer(Customer& customer, Epoch epoch, const fib::Offer& offer) {
  if (epoch <= customer.bfd.epoch) return;
  if (!offer.has_bfd) return forget(customer);
  customer.bfd.offered_in = epoch;
}

// Under `forwarding: host`, such an owner makes no offer.
void BfdEngine::on_owners_packet(Customer& customer, Epoch epoch, const wire::Frame& frame) {
  const std::optional<Arrival> sent = customer.bfd.empty() ? std::nullopt : parse(frame);
  if (!sent || sent->packet.state != BfdState::up) return;
  if (epoch > customer.bfd.epoch) return forget(customer);
  if (BfdSession* session = customer.bfd.find(sent->packet.my_discriminator)) session->is_owed = false;
}

void BfdEngine::forget(Customer& customer) {
  if (customer.bfd.is_covered || customer.bfd.is_loading()) agenda_.wake(customer.id);
  if (customer.vrf) customer.vrf->bfd().clear();
  customers_.erase(customer.id);
  due_.erase({customer.bfd.poll_at, customer.id});
  customer.bfd = {};
}

void BfdEngine::on_message(Time now, const node::Link& owner, Customer& customer,
                           const fib::BfdMessage& message) {
  const BfdSessions& list = customer.bfd;
  if (message.epoch < list.epoch) return;
  const auto answer = [&](fib::BfdMessage::Body body) {
    send_table_message(fabric_, owner.peer(), customer.id, message.epoch,
                       {{}, fib::BfdMessage{message.epoch, std::move(body)}});
  };
  if (const auto* changes = std::get_if<fib::BfdChanges>(&message.body)) {
    customer.bfd.owner = owner.peer();
    apply(now, customer, message.epoch, *changes);
    answer(fib::BfdAck{list.version, list.is_complete});
  } else if (const auto* question = std::get_if<fib::BfdQuestion>(&message.body)) {
    fib::BfdPage page{question->after};
    for (const BfdSession& session : list.after(question->after)) {
      if (page.sessions.size() == fib::kBfdEntriesInPage) break;
      page.sessions.push_back(report_of(now, session));
    }
    answer(std::move(page));
  }
}

void BfdEngine::apply(Time now, Customer& customer, Epoch epoch, const fib::BfdChanges& changes) {
  BfdSessions& list = customer.bfd;
  if (std::exchange(list.epoch, epoch) != epoch) {
    list.version = 0;
    list.is_complete = false;
    for (BfdSession& session : list.all()) session.is_named = false;
  }
  if (changes.from > list.version || changes.to < list.version) return;
  if (std::exchange(list.version, changes.to) != changes.to) {
    for (const uint32_t discriminator : changes.removed) {
      leave_kernel(now, customer, list.find(discriminator));
      list.remove(discriminator);
    }
    for (const fib::BfdEntry& entry : changes.sessions) store(now, customer, entry);
  }
  if (changes.is_latest && !std::exchange(list.is_complete, true)) {
    for (BfdSession& session : list.all()) {
      if (!session.is_named) leave_kernel(now, customer, &session);
    }
    list.remove_unnamed();
    list.is_whole = true;
    agenda_.wake(customer.id);
  }
  if (!list.runs_since) agenda_.wake(customer.id);
  wake(customer, now);
}

void BfdEngine::store(Time now, Customer& customer, const fib::BfdEntry& entry) {
  leave_kernel(now, customer, customer.bfd.find(entry.discriminator()));
  ShortFrame sample;
  const Circuit* circuit = entry.hop ? customer.attachment.find_circuit(entry.hop->port.vni) : nullptr;
  if (!is_sound(entry)) return customer.bfd.remove(entry.discriminator());
  fib::add_bfd_frame(sample, entry, entry.said);
  if (circuit != nullptr) customer.sessions.note_sent(customer.attachment, sample.frame);

  const BfdSession* known = customer.bfd.find(entry.discriminator());
  const bool goes_on = known != nullptr && known->entry.serial == entry.serial;
  BfdSession session = goes_on ? *known : BfdSession{};
  const fib::BfdEntry before = std::exchange(session.entry, entry);
  session.is_named = true;
  if (!goes_on) begin(now, session);
  if (std::exchange(customer.bfd.is_in_kernel, false)) agenda_.wake(customer.id);
  if (entry.hop != before.hop) session.via = {};
  if (entry.hop != before.hop || session.has_ended()) session.send_at = now;
  if (entry.heard.poll && !session.has_answered) session.owes_final = true;
  const bool is_abandoned =
      goes_on && !session.has_ended() && entry.grace < before.grace &&
      clock(now) >= session.heard_at + wire::bfd_detection_time(before.in_force, session.heard);
  // The peer may have been slow until now, by our leave.
  if (goes_on && entry.in_force.required_rx_us < before.in_force.required_rx_us)
    session.heard_at = clock(now);
  if (is_abandoned) end(now, customer, session, Ending::abandoned);
  customer.bfd.add(session);
}

void BfdEngine::begin(Time now, BfdSession& session) {
  session = {.entry = session.entry,
             .heard = session.entry.heard,
             .heard_at = clock(now),
             .send_at = now,
             .is_named = session.is_named};
}

void BfdEngine::end(Time now, Customer& customer, BfdSession& session, Ending how) {
  session.ending = how;
  session.ended_at = session.send_at = now;
  if (customer.vrf) customer.vrf->bfd().remove(session.discriminator());
}

// RFC 5880, 6.8.6, for a session that is Up.
BfdEngine::Fate BfdEngine::hear(Time now, Customer& customer, const Circuit& circuit,
                                const wire::Frame& frame) {
  if (customer.bfd.has_doubts) note_sign_of_life(customer, frame);
  const std::optional<Arrival> arrival = parse(frame);
  BfdSession* session = arrival ? customer.bfd.find(arrival->source, arrival->packet) : nullptr;
  if (session == nullptr || session->has_ended() || session->entry.port != arrival->port ||
      !may_come_by(customer, session->entry, frame.port.vni))
    return Fate::passed;
  read_kernel(now, customer, *session);
  wire::BfdPacket packet = arrival->packet;
  const bool has_failed = packet.state <= BfdState::down;
  // The packets that the session's timers call for always pass, so no flood can end it. Others prove nothing.
  const bool is_early = clock(now) - session->heard_at < peers_interval(*session) / 2;
  if (is_early && !has_failed &&
      !customer.control_policer.admit_unproven(now, customer.attachment, circuit,
                                               ControlPolicer::Unproven::bfd, frame.bytes.size()))
    return Fate::refused;
  if (!has_failed) packet.diagnostic = {};
  const bool is_new = std::exchange(session->heard, packet) != packet;
  session->heard_at = clock(now);
  session->owes_final |= packet.poll;
  if (has_failed) end(now, customer, *session, Ending::by_peer);

  // As a bridge does, and as the sandbox will.
  const std::optional<wire::Hop>& hop = session->entry.hop;
  const bool has_moved =
      hop && hop->to == arrival->mac && hop->port.vni == frame.port.vni && hop->port.via != frame.port.via;
  session->via = has_moved ? frame.port.via : Ipv4Address{};
  if (is_new || packet.poll) wake(customer, now);
  const bool is_taken = packet == session->entry.heard && !has_moved && is_owners_list(customer);
  if (!is_taken || packet.poll) {
    leave_kernel(now, customer, session);
  } else if (customer.vrf) {
    session->is_in_kernel = false;
    leave_to_kernel(customer, *session, frame, arrival->mac);
  }
  if (is_taken) {
    ++taken_;
    customer.count_received(frame);
  }
  return is_taken ? Fate::taken : Fate::passed;
}

// Its packet may have come before any stall since the last look.
void BfdEngine::read_kernel(Time now, Customer& customer, BfdSession& session) {
  const Time latest = clock(now);
  const Duration stalled = std::exchange(session.stalled_when_read, stalled_);
  const auto [at, packets, has_reply] =
      customer.vrf ? customer.vrf->bfd().take(session.discriminator()) : fib::BfdRecords::Heard{};
  if (packets == 0) return;
  taken_in_kernel_ += packets;
  session.is_in_kernel = has_reply;
  session.heard_at = std::max(session.heard_at, std::min(at - stalled, latest));
}

void BfdEngine::leave_kernel(Time now, Customer& customer, BfdSession* session) {
  if (session == nullptr || !customer.vrf) return;
  read_kernel(now, customer, *session);
  customer.vrf->bfd().remove(session->discriminator());
  session->is_in_kernel = false;
  if (std::exchange(customer.bfd.is_in_kernel, false)) agenda_.wake(customer.id);
}

bool BfdEngine::follow(Time now, Customer& customer) {
  BfdSessions& list = customer.bfd;
  if (list.epoch == Epoch{}) return false;
  if (!is_owners_list(customer) && !list.has_left_kernel) {
    for (BfdSession& session : list.all()) leave_kernel(now, customer, &session);
  }
  list.has_left_kernel = !is_owners_list(customer);
  const bool runs = customer.is_gate() || customer.has_table_in_force(now);
  const std::optional<Time> turn = runs ? std::optional(customer.opened_at) : std::nullopt;
  // What it has missed while another node was the gate says nothing.
  if (std::exchange(list.runs_since, turn) != turn && runs) {
    for (BfdSession& session : list.all()) {
      leave_kernel(now, customer, &session);
      begin(now, session);
    }
    wake(customer, now);
  }
  if (std::exchange(list.has_grace, customer.gate.awaits_leader()) != list.has_grace) {
    for (BfdSession& session : list.all()) {
      leave_kernel(now, customer, &session);
      session.send_at = now;
    }
    wake(customer, now);
  }
  list.is_covered = runs && may_send(now, customer);
  return list.is_covered && list.is_whole;
}

void BfdEngine::wake(Customer& customer, Time at) {
  if (at >= customer.bfd.poll_at || !customer.bfd.runs_since) return;
  customers_.try_emplace(customer.id, &customer);
  due_.erase({customer.bfd.poll_at, customer.id});
  due_.emplace(customer.bfd.poll_at = at, customer.id);
}

// A thread that has missed a deadline by far has not been listening either.
Time BfdEngine::clock(Time now) {
  if (now - fabric_.stretched(ownership::kDoubtAfter) > std::max(promised_at_, ran_at_))
    stalled_ += now - ran_at_;
  ran_at_ = std::max(ran_at_, now);
  return now - stalled_;
}

Time BfdEngine::poll(Time now) {
  clock(now);
  const uint64_t sent_before = sent_;
  while (!due_.empty() && due_.begin()->first <= now)
    run(now, *customers_.at(due_.extract(due_.begin()).value().second));
  if (sent_ != sent_before) egress_.flush();
  return promised_at_ = due_.empty() ? kNever : due_.begin()->first;
}

void BfdEngine::run(Time now, Customer& customer) {
  BfdSessions& list = customer.bfd;
  list.poll_at = kNever;
  if (!list.runs_since) return;
  const bool reaches_owner =
      list.epoch == customer.gate.epoch() && fabric_.liveness(list.owner.incarnation) < Liveness::silent;
  // A pause may have ended the lease since the round began.
  Round round{now, customer, may_send(network_.now(), customer), reaches_owner};
  if (round.may_send != list.is_covered) agenda_.wake(customer.id);

  const bool has_no_host = !reaches_owner && customer.gate.all_hosts_are(Liveness::long_down);
  Time poll_at = kNever;
  for (BfdSession& session : list.all()) {
    // Nobody else will tell a router that the config has dropped.
    if (has_no_host && !session.has_ended() && !customer.attachment.is_enabled_peer(session.entry.peer))
      end(now, customer, session, Ending::abandoned);
    if (!session.has_ended()) poll_at = std::min(poll_at, detect(round, session));
    if (!session.has_ended()) {
      poll_at = std::min(poll_at, transmit(round, session));
      continue;
    }
    if (now >= session.send_at) {
      round.endings.push_back(report_of(now, session));
      session.send_at =
          now + std::clamp(now - session.ended_at, fabric_.stretched(ownership::kRepeatUrgent),
                           std::max(ownership::kRepeatSlowly, fabric_.stretched(ownership::kRepeatUrgent)));
    }
    poll_at = std::min(poll_at, session.send_at);
  }
  const bool is_in_kernel = customer.may_use_kernel && is_owners_list(customer) &&
                            std::ranges::all_of(list.all(), [](const BfdSession& each) {
                              return each.is_in_kernel || each.has_ended();
                            });
  if (std::exchange(list.is_in_kernel, is_in_kernel) > is_in_kernel) agenda_.wake(customer.id);
  if (reaches_owner) tell_owner(round);
  if (round.may_send && !round.endings.empty()) mind_dead_next_hops(now, egress_, customer);
  wake(customer, poll_at);
}

// Section 6.8.4.
Time BfdEngine::detect(Round& round, BfdSession& session) {
  const Time now = round.now;
  read_kernel(now, round.customer, session);
  // A gate that nobody vouches for may be the one that is cut off, or have been replaced.
  if (!round.may_send && !round.reaches_owner) session.heard_at = now - stalled_;
  const Time expires_at = session.overdue_at() + session.entry.grace + stalled_;
  // Its packet may be in the socket, but none is read that has waited for longer.
  const auto has_read_up_to = [&](Time time) {
    if (!round.read_until)
      round.read_until = std::max(network_.control_drained_at(), now - ownership::kExpiry);
    return *round.read_until >= time;
  };
  // The switch sends all of a session's packets by one link, which may be dead.
  const Time late_at = session.heard_at + peers_interval(session) * 5 / 4 + stalled_;
  if (session.missed_after != session.heard_at && now < expires_at) {
    if (now < late_at || !has_read_up_to(late_at))
      return std::max(std::min(expires_at, fabric_.next_beat(std::max(late_at, now + 1ms))), now + 1ms);
    session.missed_after = session.heard_at;
    paths_.update(switch_of(session), [now](SwitchPath& path) { path.sweep(now); });
  }
  if (now < expires_at) return std::max(expires_at, now + 1ms);
  const SwitchPath* path = paths_.find(switch_of(session));
  if (!has_read_up_to(expires_at) || (path != nullptr && path->is_comparing_links())) return now + 1ms;
  end(now, round.customer, session, Ending::timed_out);
  return kNever;
}

// Section 6.8.7.
Time BfdEngine::transmit(Round& round, BfdSession& session) {
  const Time now = round.now;
  const wire::BfdPacket& said = session.entry.said;
  if (session.owes_final && (round.may_send || round.reaches_owner)) {
    session.owes_final = false;
    session.has_answered = true;
    round.may_send ? send(round, session, wire::as_final(said))
                   : round.unsent.finals.push_back(said.my_discriminator);
  }
  if (!wire::wants_periodic_packets(said, session.heard)) return kNever;

  // A shorter interval counts from the last packet (section 6.8.3).
  if (session.send_at > session.sent_at + session.interval() * wire::longest_bfd_gap(said.multiplier) / 100)
    session.send_at = std::min(session.send_at, next_packet_at(fabric_, session.sent_at, session, 0));
  const bool is_due = now >= session.send_at;
  if (is_due && !round.may_send) round.unsent.periodic.push_back(said.my_discriminator);
  if (is_due || (session.is_owed && round.may_send)) {
    if (round.may_send) send(round, session, said);
    session.is_owed = !round.may_send;
    if (round.drawn_for++ % kSessionsInStep == 0) round.draw = random_.next();
    session.sent_at = now;
    session.send_at = next_packet_at(fabric_, now, session, round.draw);
    if (round.may_send)
      round.customer.vrf->bfd().put_off_reply(said.my_discriminator, kernel_replies_from(session));
  }
  // A lease is renewed without a word to its customers.
  const bool awaits_lease = (session.is_owed || session.owes_final) && round.customer.gate.expects_lease(now);
  return awaits_lease ? std::min(session.send_at, now + ownership::kRepeatUrgent) : session.send_at;
}

void BfdEngine::send(Round& round, const BfdSession& session, wire::BfdPacket packet) {
  ShortFrame out;
  if (write_frame(out, round.customer, session, packet) == nullptr) return;
  send_for_sandbox(round.now, egress_, round.customer, out.frame);
  ++sent_;
}

void BfdEngine::tell_owner(const Round& round) {
  const Customer& customer = round.customer;
  const auto in_pieces = [&](const auto& all, size_t most, auto wrap) {
    for (size_t at = 0; at < all.size(); at += most) {
      const auto piece = std::span(all).subspan(at, std::min(most, all.size() - at));
      send_table_message(
          fabric_, customer.bfd.owner, customer.id, customer.bfd.epoch,
          {{}, fib::BfdMessage{customer.bfd.epoch, wrap(std::vector(piece.begin(), piece.end()))}});
    }
  };
  in_pieces(round.endings, fib::kBfdEntriesInMessage,
            [](auto some) { return fib::BfdEndings{std::move(some)}; });
  in_pieces(round.unsent.finals, kUnsentInMessage, [](auto some) {
    return fib::BfdUnsent{{}, std::move(some)};
  });
  in_pieces(round.unsent.periodic, kUnsentInMessage, [](auto some) {
    return fib::BfdUnsent{std::move(some), {}};
  });
}

void BfdEngine::measure(Metrics& metrics) const {
  metrics.add_each(
      {"bfd_packets_total", "BFD packets that this gate has sent or taken in a sandbox's place."},
      std::array{sent_, taken_, taken_in_kernel_}, "way",
      std::array{"sent", "received", "received_in_kernel"});
}

}  // namespace perch::io
