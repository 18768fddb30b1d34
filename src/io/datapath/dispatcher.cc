#include "io/datapath/dispatcher.h"

#include "io/datapath/neighbour_proxy.h"
#include "io/tables/lookups.h"
#include "io/tables/orphaned_table.h"
#include "ownership/timing.h"
#include "runtime/round.h"
#include "wire/ip_frame.h"

namespace perch::io {
namespace {

using Kind = ownership::Steering::Kind;

constexpr size_t kMaxHeldBytes = 256 << 20;
constexpr size_t kMaxQueuedBytes = kMaxHeldBytes / 8 * 5;
constexpr size_t kPlentyBytes = kMaxHeldBytes / 2;
constexpr size_t kMaxHeldBytesEach = 32 << 20;
constexpr size_t kMaxBytesBehindWindow = kMaxHeldBytesEach / 8 * 3;  // so that can_hold()
constexpr size_t kMaxPuntedBytesEach = kMaxHeldBytesEach / 2;
constexpr size_t kModestBytes = 256 << 10;
constexpr size_t kMoreBytesInRound = 512 << 10;
constexpr Duration kLongestHold = 1s;
constexpr Duration kShortWait = 20ms;
constexpr uint32_t kFewFrames = 32;  // in a spell

// A driver hands on the frames of one poll together, of which there can be 64.
constexpr Duration kFromHookToSocket = 100us;
constexpr Duration kLongestWaitForOrder = 10ms;  // in the socket; half of the delay that a move may cause

// At one host. A link's window is 8 ms of work, and a host that is 32 ms behind still counts as heard.
constexpr uint32_t kWindowsAtOneHost = 4;

// After a SYN, a FIN or data that is not pushed. Where ACKs take longer, a beat adds little to their time.
constexpr Duration kAcksAwaitedFor = 100ms;

// A host takes the first change after a longer time than this at once, and others only at its tick.
constexpr Duration kBusyFor = 1s;

// The bytes of its payload, if the frame is a segment.
std::optional<size_t> note_segment(Time now, Customer& customer, Bytes frame) {
  constexpr uint8_t kAck = 0x10;
  constexpr uint8_t kPush = 0x08;
  const auto ethernet = wire::parse_ethernet(frame);
  const auto packet = ethernet ? wire::parse_ip(*ethernet) : std::nullopt;
  if (!packet || packet->protocol != wire::Protocol::tcp) return std::nullopt;
  Reader in(packet->payload);
  in.take(12);  // ports and sequence numbers
  const size_t bytes = packet->payload.size() - (in.u8() >> 4) * size_t{4};
  const uint8_t flags = in.u8();
  if (flags != (kAck | kPush) && (flags != kAck || bytes != 0)) customer.bulk_at = now;
  return bytes;
}

bool may_wait_for_beat(Time now, Customer& customer, const wire::Frame& frame) {
  constexpr size_t kKeepaliveBytes = 19;
  const std::optional<size_t> bytes = note_segment(now, customer, frame.bytes);
  if (!bytes) return false;
  const bool is_change = bytes != 0U && bytes != kKeepaliveBytes;
  if (is_change && now >= std::exchange(customer.changed_at, now) + kBusyFor) customer.first_change_at = now;
  const bool is_first_change = is_change && now < customer.first_change_at + ownership::kHeartbeat;
  // Some senders push every segment of a table.
  return !is_first_change && bytes < Dispatcher::kBulkBytes && now >= customer.bulk_at + kAcksAwaitedFor;
}

bool has_way(const Customer& customer) {
  return customer.steering == Kind::open || customer.steering == Kind::relay || customer.relays_backlog;
}

// Of the queue's first block.
bool is_useless(Time now, const Customer& customer, const Backlog& queue) {
  return now - queue.since() > kLongestHold || customer.state == Customer::State::dropped;
}

// A lease is renewed without a word to its customers, so those whose frames it would take on keep looking.
bool awaits_lease(const Customer& customer) {
  return !customer.goes_by_table && !customer.is_left_to_owner && customer.vrf && customer.vrf->is_usable() &&
         !customer.backlog.empty();
}

bool is_taking_over(const Customer* customer) { return customer->vrf && customer->vrf->is_taking_over(); }

// An owner that is recovering would drop packets for which the table still has the old route. A new gate's
// table may lack the last change for a moment, and would then overtake what had gone to the owner.
bool must_go_by_table(Time now, const Customer& customer) {
  if (customer.is_left_to_owner || !customer.vrf) return false;
  if (customer.vrf->is_usable()) return customer.has_recovering_owner || customer.awaits_announcements;
  return customer.steering == Kind::open && customer.vrf->has_table() &&
         now < customer.inherited_at + Merge::kAnnouncedWithin;
}

bool will_owner_answer(const node::Fabric& fabric, const Customer& customer) {
  return customer.gate.state() == ownership::GateFsm::State::handing_over ||
         (customer.steering == Kind::open && !customer.gate.awaits_owner() &&
          fabric.liveness(customer.target.link->incarnation()) == ownership::Liveness::up);
}

}  // namespace

void Dispatcher::set_io_nodes(uint32_t count) {
  work_factor_ = std::max((count + kWindowsAtOneHost - 1) / kWindowsAtOneHost, 1u);
}

[[gnu::flatten]] void Dispatcher::steer(Time now, Customer& customer, const Circuit& circuit, Plane plane,
                                        const wire::Frame& frame) {
  if (plane == Plane::data && !fair_rate_.take(customer.use)) return drop(Drop::overload);
  if (customer.goes_by_table == customer.is_left_to_owner && customer.vrf) choose_path(now, customer);
  if (customer.goes_by_table) {
    if (plane == Plane::control) return punt(now, customer, plane, frame);
    if (!customer.may_use_kernel) [[unlikely]]
      review(customer);
    return customer.backlog.empty() ? tables_.add(customer, circuit, frame) : hold(now, customer, frame);
  }
  if (plane == Plane::control && !customer.punted.empty()) return punt(now, customer, plane, frame);
  if (customer.steering == Kind::closed) return drop(Drop::no_term);
  const bool must_wait = customer.steering == Kind::hold ||
                         (plane == Plane::data && (!customer.backlog.empty() || !takes_data(now, customer) ||
                                                   must_go_by_table(now, customer)));
  must_wait ? hold(now, customer, frame) : pass_on(now, customer, plane, frame);
}

[[gnu::noinline]] void Dispatcher::choose_path(Time now, Customer& customer) {
  if (customer.vrf && customer.vrf->is_usable()) review(customer);
  const bool has_choice = !customer.is_left_to_owner && !customer.awaits_announcements;
  if (customer.goes_by_table == (has_choice && customer.has_table_in_force(now))) return;
  customer.goes_by_table = !customer.goes_by_table;
  customer.set_kernel_forwarding(false);
}

[[gnu::noinline]] void Dispatcher::review(Customer& customer) {
  if (customer.awaits_review || !customer.vrf) return;
  customer.awaits_review = true;
  in_review_.push_back(&customer);
}

void Dispatcher::withhold(Time now, Customer& customer, const wire::Frame& frame) {
  review(customer);
  if (!fair_rate_.take(customer.use)) return drop(Drop::overload);
  const size_t before = customer.merge->bytes();
  if (before + customer.backlog.bytes() >= kMaxHeldBytesEach || held_bytes_ >= kMaxHeldBytes)
    return drop(Drop::hold_overflow);
  customer.merge->direct().push(now, frame);
  held_bytes_ += customer.merge->bytes() - before;
}

void Dispatcher::let_go(Customer& customer, Backlog frames) {
  if (frames.empty()) return;
  if (customer.backlog.empty()) waiting_.push_back(&customer);
  customer.backlog.append(std::move(frames));
}

void Dispatcher::cancel_review(Customer& customer) {
  if (std::exchange(customer.awaits_review, false)) std::erase(in_review_, &customer);
}

Time Dispatcher::drained_at() {
  if (!drained_at_) drained_at_ = network_.drained_at(runtime::Socket::outside);
  return *drained_at_;
}

// A frame that the kernel forwards would overtake those that wait here or in the socket, and no capture would
// see it. So it takes each flow only once that has none here. But one customer can send ten times what this
// thread can read, and loss is worse than either. So it takes at once a customer that keeps the thread far
// from the end of its socket.
void Dispatcher::finish_reviews(Time now) {
  drained_at_.reset();
  std::erase_if(in_review_, [&](Customer* customer) {
    const bool is_too_busy =
        (load_.is_overloaded || (load_.is_behind && fair_rate_.is_of_this_spell(customer->use))) &&
        customer->use.passed_in_spell > kFewFrames;
    if (load_.is_behind && !load_.is_overloaded && !is_too_busy) return false;
    const bool is_wanted_here = customer->capture || customer->bypass || customer->merge ||
                                now < customer->sampled_until ||
                                (!customer->backlog.empty() && !load_.is_overloaded);
    if (customer->goes_by_table && now >= customer->inspected_until && (is_too_busy || !is_wanted_here)) {
      const bool is_new = !std::exchange(customer->may_use_kernel, true);
      if (load_.is_overloaded || (is_too_busy && now - drained_at() > kLongestWaitForOrder)) {
        customer->vrf->allow_kernel(true);
      } else if (is_new) {
        customer->vrf->begin_takeover([this] { return network_.now(); });
      } else if (!is_wanted_here && is_taking_over(customer)) {
        customer->vrf->note_sent(drained_at() - kFromHookToSocket);
      }
    } else if (is_taking_over(customer)) {
      customer->set_kernel_forwarding(false);
    }
    customer->awaits_review = awaits_lease(*customer) || is_taking_over(customer);
    return !customer->awaits_review;
  });
}

// Without a lease the frame takes the host's path like any other, so that the table can take it back.
void Dispatcher::on_punted(Time now, Customer& customer, const wire::Frame& frame) {
  choose_path(now, customer);
  if (customer.goes_by_table) return punt(now, customer, Plane::data, frame);
  hold(now, customer, frame);
}

void Dispatcher::on_sender_moved(Time /*now*/, Customer& customer, const wire::Frame& frame) {
  if (customer.steering != Kind::open) return;
  std::array<uint8_t, wire::kEthernetHeaderBytes> header{};
  Writer out(header);
  wire::write_ethernet(
      out, {customer.attachment.mac(), wire::parse_ethernet(frame.bytes)->source, wire::EtherType::loopback});
  send(customer, {frame.port, header});
}

[[gnu::noinline]] void Dispatcher::punt(Time now, Customer& customer, Plane plane, const wire::Frame& frame) {
  if (customer.steering == Kind::closed) return drop(Drop::no_term);
  const bool must_wait = customer.steering == Kind::hold ||
                         (plane == Plane::data && (!customer.punted.empty() || !takes_data(now, customer)));
  if (!must_wait) return send_punted(now, customer, plane, frame);
  // Half of the room is kept for control frames.
  const size_t before = customer.punted.bytes();
  const size_t share = plane == Plane::data ? 2 : 1;
  if (before >= kMaxPuntedBytesEach / share || held_bytes_ >= kMaxHeldBytes / share)
    return drop(Drop::hold_overflow);
  if (before == 0) punting_.push_back(&customer);
  customer.punted.push(now, frame);
  held_bytes_ += customer.punted.bytes() - before;
}

// The config may have changed while the frames waited.
void Dispatcher::readmit(Customer& customer, const Backlog::Block& frames, auto visit) {
  frames.for_each([&](const wire::Frame& frame) {
    const Circuit* circuit = customer.attachment.find_circuit(frame.port.vni);
    const auto plane = circuit != nullptr ? customer.attachment.admit(*circuit, frame) : Drop::wrong_circuit;
    if (!plane) return drop(plane.error());
    visit(*circuit, *plane, frame);
  });
}

void Dispatcher::release_punted(Time now) {
  std::erase_if(punting_, [&](Customer* customer) {
    while (!customer->punted.empty()) {
      const bool useless = is_useless(now, *customer, customer->punted);
      if (!useless && (!has_way(*customer) || !takes_data(now, *customer))) return false;
      const Backlog::Block block = customer->punted.pop();
      held_bytes_ -= block.bytes();
      readmit(*customer, block, [&](const Circuit& /*circuit*/, Plane plane, const wire::Frame& frame) {
        if (useless) return drop(Drop::hold_overflow);
        send_punted(now, *customer, plane, frame);
      });
    }
    return true;
  });
}

// The owner may have given this gate up during a stall of the gate's, and would then lose what it is sent.
bool Dispatcher::takes_data(Time now, const Customer& customer) {
  note_stall(now);
  const node::Link& link = *customer.target.link;
  if (customer.is_owner_in_doubt || link.is_congested()) return false;
  if (now >= woke_at_ + kLongestHold || customer.steering != Kind::open) return true;
  const Time lately = std::min(woke_at_ - 1ns, now - fabric_.stretched(ownership::kDoubtAfter));
  return fabric_.has_answered(link.incarnation(), lately) ||
         !fabric_.has_answered(link.incarnation(), Time{});
}

void Dispatcher::send_punted(Time now, Customer& customer, Plane plane, const wire::Frame& frame) {
  if (plane == Plane::data && customer.steering == Kind::open && owes_lookups(customer))
    send_lookups(now, fabric_, customer, frame);
  pass_on(now, customer, plane, frame);
}

void Dispatcher::note_segment_sent(Time now, Customer& customer, Bytes frame) {
  if (frame.size() >= kBulkBytes) note_segment(now, customer, frame);
}

void Dispatcher::pass_on(Time now, Customer& customer, Plane plane, const wire::Frame& frame) {
  if (customer.steering != Kind::open) return send(customer, frame);
  if (plane == Plane::data) customer.target.link->add_work(work_factor_ * customer.attachment.acl_cost());
  customer.count_received(frame);
  send(customer, frame,
       plane == Plane::data || !(fabric_.are_datagrams_dear() || may_wait_for_beat(now, customer, frame)));
}

[[gnu::noinline]] void Dispatcher::answer_for_absent_owner(Time now, Customer& customer,
                                                           const Circuit& circuit, const wire::Frame& frame) {
  if (will_owner_answer(fabric_, customer) || !customer.has_table_in_force(now)) return;
  answer_neighbour_request(now, egress_, customer, circuit, frame);
  if (may_amend_table(customer)) learn_neighbour(now, customer, frame);
}

void Dispatcher::send_prompt(Time now, Customer& customer, const wire::Frame& frame) {
  if (customer.steering == Kind::open) return send(customer, frame);
  steer(now, customer, *customer.attachment.find_circuit(frame.port.vni), Plane::control, frame);
}

void Dispatcher::send(const Customer& customer, const wire::Frame& frame, bool is_hurried) {
  const Customer::Target& target = customer.target;
  const auto kind = customer.steering == Kind::open ? wire::RecordKind::frame : wire::RecordKind::relayed;
  const wire::RecordHeader header{kind, customer.id, target.epoch, frame.port};
  const MutableBytes room = is_hurried ? fabric_.add(*target.link, header, frame.bytes.size())
                                       : fabric_.add_unhurried(*target.link, header, frame.bytes.size());
  std::memcpy(room.data(), frame.bytes.data(), room.size());
}

[[gnu::noinline]] void Dispatcher::hold(Time now, Customer& customer, const wire::Frame& frame) {
  const size_t before = customer.backlog.bytes();
  // Part of the room is kept for customers that use little of it, and the last part for handovers.
  const bool is_handover = customer.steering == Kind::hold && !customer.goes_by_table;
  size_t limit = is_handover || held_bytes_ < kPlentyBytes ? kMaxHeldBytesEach : kModestBytes;
  if (!is_handover && customer.attachment.acl_cost() != 0) limit = std::min(limit, kMaxBytesBehindWindow);
  if (before >= limit || held_bytes_ >= (is_handover ? kMaxHeldBytes : kMaxQueuedBytes))
    return drop(Drop::hold_overflow);
  if (before == 0) waiting_.push_back(&customer);
  customer.backlog.push(now, frame);
  held_bytes_ += customer.backlog.bytes() - before;
  newly_held_bytes_ += customer.backlog.bytes() - before;
}

void Dispatcher::note_stall(Time now) {
  if (now - std::exchange(ran_at_, now) > fabric_.stretched(kShortWait)) woke_at_ = now;
}

bool Dispatcher::can_hold(const Customer& customer) const {
  return customer.backlog.bytes() < kMaxHeldBytesEach / 2 && held_bytes_ < kMaxHeldBytes / 4 * 3;
}

Time Dispatcher::poll(Time now) {
  load_ = network_.load();
  const Duration wait = load_.is_behind ? now - network_.drained_at(runtime::Socket::outside) : Duration{};
  const Duration short_wait = fabric_.stretched(kShortWait);
  has_been_late_ |= wait > short_wait;
  note_stall(now);
  for (Customer* customer : in_review_) choose_path(now, *customer);
  release_punted(now);
  const Time release_at = release(now);
  egress_.flush();
  finish_reviews(now);
  fair_rate_.on_round(now, wait, short_wait, load_.is_overloaded,
                      [this] { return network_.overflows(runtime::Socket::outside); });
  const Time review_at = std::ranges::any_of(in_review_, is_taking_over) ? now + kFromHookToSocket : kNever;
  return std::min({release_at, review_at, punting_.empty() ? kNever : now + kLongestHold});
}

// Backlogs that may go must not grow, or frames would wait for the gate's time where the fair rate does not
// see them. So a round takes as much from them as it has added, and then some more.
Time Dispatcher::release(Time now) {
  const Time until = load_.is_overloaded ? network_.now() + runtime::kPortSlice : kNever;
  const size_t owed = std::exchange(newly_held_bytes_, 0);
  bool is_enough = false;
  for (size_t bytes = 0; !waiting_.empty();) {
    const size_t before = bytes;
    // Those who were served go to the back, so that the next opening goes to someone else.
    std::vector<Customer*> served;
    std::erase_if(waiting_, [&](Customer* customer) {
      const size_t released = is_enough ? 0 : release_block(now, *customer);
      if (released == 0) return false;
      bytes += released;
      is_enough = bytes > owed && load_.is_overloaded && network_.now() >= until;
      if (!customer->backlog.empty()) served.push_back(customer);
      return true;
    });
    waiting_.insert(waiting_.end(), served.begin(), served.end());
    if (bytes == before) return now + kLongestHold;  // a bundle or a signal will come first
    if (is_enough || bytes >= owed + kMoreBytesInRound) return now;
  }
  return kNever;
}

// Returns its bytes, or zero if it may not go.
size_t Dispatcher::release_block(Time now, Customer& customer) {
  if (customer.vrf) choose_path(now, customer);
  const bool useless = is_useless(now, customer, customer.backlog);
  if (!useless && !customer.goes_by_table &&
      (!has_way(customer) || !takes_data(now, customer) || must_go_by_table(now, customer)))
    return 0;

  const Backlog::Block block = customer.backlog.pop();
  held_bytes_ -= block.bytes();
  Backlog kept;  // a block can be more work than a whole window
  readmit(customer, block, [&](const Circuit& circuit, Plane plane, const wire::Frame& frame) {
    if (useless) return drop(Drop::hold_overflow);
    if (customer.goes_by_table)
      return plane == Plane::data ? tables_.add(customer, circuit, frame) : punt(now, customer, plane, frame);
    plane == Plane::data && !takes_data(now, customer) ? kept.push(block.since(), frame)
                                                       : pass_on(now, customer, plane, frame);
  });
  tables_.run(now);
  held_bytes_ += kept.bytes();
  customer.backlog.put_before(std::move(kept));
  return block.bytes();
}

void Dispatcher::measure(Metrics& metrics) const {
  metrics.add({"held_bytes", "Of frames that wait for a handover or a busy host."}, held_bytes_);
}

}  // namespace perch::io
