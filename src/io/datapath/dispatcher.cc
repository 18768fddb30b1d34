#include "io/datapath/dispatcher.h"

#include "io/datapath/neighbour_proxy.h"
#include "io/tables/lookups.h"
#include "io/tables/orphaned_table.h"
#include "ownership/timing.h"
#include "wire/waiting_copy.h"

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
constexpr int kBlocksInRound = 32;
constexpr Duration kLongestHold = 1s;
constexpr Duration kSweepInterval = 1s;
static_assert(kSweepInterval > ownership::kExpiry, "no answer that would be let out may find its frame gone");

// As much, and for as long, as an owner would keep them.
constexpr size_t kMaxDeferredBytes = 512 << 10;
constexpr size_t kMaxDeferredBytesForOne = 128 << 10;
constexpr Duration kLongestDeferral = 3s;

// While the gate is overloaded.
constexpr uint32_t kFramesInSpell = 32;
// To queue a frame costs more than to forward it. In a spell without end every customer's would be queued,
// and the gate would never catch up.
constexpr Duration kLongestSpell = 20ms;
constexpr uint32_t kRoundsPerHeavyTurn = 16;  // while it is behind
constexpr uint64_t kLongestSurplus = uint64_t{kFramesInSpell} * kRoundsPerHeavyTurn;
constexpr size_t kLightBytes = 64 << 10;
constexpr Duration kShedAfter = 200ms;
constexpr Duration kReleaseSlice = 50us;

// A driver hands on the frames of one poll together, of which there can be 64.
constexpr Duration kFromHookToSocket = 100us;
constexpr Duration kLongestWaitForOrder = 10ms;  // in the socket; half of the delay that a move may cause

constexpr Duration kAllPools = 32ms;  // at one host
static_assert(kAllPools < ownership::kEchoSlack, "a host that is so far behind must still count as heard");
constexpr Cost kLeastWindow = 50 * kMicrosecond;
constexpr Duration kWindowProbe = 5ms;  // heads or answers may be lost, so a full window lets one more by

Cost unanswered_cost(const Customer& customer) {
  return customer.parked.unanswered() * customer.attachment.acl_cost();
}

void watch_backlog(Time now, Customer& customer) {
  customer.backlog_seen_at = now;
  customer.backlog_seen_bytes = customer.backlog.bytes();
}

bool goes_to_owner(const Customer& customer) {
  return customer.steering == Kind::open && customer.data.link == customer.control.link;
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
         (!customer.backlog.empty() || customer.parked.unanswered() != 0);
}

bool is_taking_over(const Customer* customer) { return customer->vrf && customer->vrf->is_taking_over(); }

// An owner that is recovering would drop packets for which the table still has the old route.
bool must_go_by_table(const Customer& customer) {
  return (customer.has_recovering_owner || customer.awaits_announcements) && !customer.is_left_to_owner &&
         customer.vrf && customer.vrf->is_usable();
}

bool will_owner_answer(const node::Fabric& fabric, const Customer& customer) {
  return customer.gate.state() == ownership::GateFsm::State::handing_over ||
         (customer.steering == Kind::open && !customer.gate.awaits_owner() &&
          fabric.liveness(customer.control.link->incarnation()) == ownership::Liveness::up);
}

bool awaits_answer(Time now, const Customer& customer) {
  return customer.parked.awaits_answer(now) && goes_to_owner(customer);
}

// These frames were counted when the last owner kept them, and will be again when the next one answers.
Backlog discounted(Time now, Customer& customer, Backlog frames) {
  Backlog same;
  while (!frames.empty()) {
    frames.pop().frames.drain([&](const wire::Frame& frame) {
      if (const Circuit* circuit = customer.attachment.find_circuit(frame.port.vni))
        customer.counters.discount_received(circuit->index, frame.bytes.size());
      same.push(now, frame);
    });
  }
  return same;
}

template <typename Key>
size_t count_of(const std::map<Key, size_t>& counts, Key key) {
  const auto found = counts.find(key);
  return found != counts.end() ? found->second : 0;
}

template <typename Key>
void deduct(std::map<Key, size_t>& counts, Key key, size_t bytes) {
  if ((counts[key] -= bytes) == 0) counts.erase(key);
}

}  // namespace

// The owner's rule, so that neither a stream to a dead host nor a scan takes the room of the others.
bool Dispatcher::Deferred::has_room(Vni from, wire::Port next_hop) const {
  const size_t own = std::min(count_of(bytes_from, from), count_of(bytes_to, next_hop.vni));
  return own + bytes < kMaxDeferredBytes && count_of(bytes_for_next_hop, next_hop) < kMaxDeferredBytesForOne;
}

void Dispatcher::Deferred::push(Packet packet) {
  const size_t size = packet.frame.size();
  bytes += size;
  bytes_from[packet.port.vni] += size;
  bytes_to[packet.next_hop.vni] += size;
  bytes_for_next_hop[packet.next_hop] += size;
  packets.push_back(std::move(packet));
}

void Dispatcher::Deferred::pop() {
  const Packet& packet = packets.front();
  const size_t size = packet.frame.size();
  bytes -= size;
  deduct(bytes_from, packet.port.vni, size);
  deduct(bytes_to, packet.next_hop.vni, size);
  deduct(bytes_for_next_hop, packet.next_hop, size);
  packets.pop_front();
}

void Dispatcher::set_io_nodes(uint32_t count) {
  const auto all = static_cast<Cost>(fabric_.stretched(kAllPools) / 1us) * kMicrosecond;
  pool_ = std::min<Cost>(kLargestPool, all / std::max(count, 1u));
}

[[gnu::flatten]] void Dispatcher::steer(Time now, Customer& customer, const Circuit& circuit, Plane plane,
                                        const wire::Frame& frame) {
  if (customer.goes_by_table == customer.is_left_to_owner && customer.vrf) choose_path(now, customer);
  if (customer.goes_by_table) {
    if (plane == Plane::control) return punt(now, customer, plane, frame);
    if (!customer.may_use_kernel) [[unlikely]]
      review(customer);
    const bool must_wait = (has_had_its_share(customer) && load_.is_overloaded) || !customer.backlog.empty();
    return must_wait ? hold(now, customer, frame) : tables_.add(now, customer, circuit, frame);
  }
  if (plane == Plane::control && !customer.punted.empty()) return punt(now, customer, plane, frame);
  if (customer.steering == Kind::closed) return drop(Drop::no_term);
  const bool must_wait =
      customer.steering == Kind::hold ||
      (plane == Plane::data &&
       (!customer.backlog.empty() || customer.data.link->is_congested() || must_go_by_table(customer) ||
        (load_.is_overloaded && has_had_its_share(customer))));
  if (must_wait || !pass_on(now, customer, plane, frame)) hold(now, customer, frame);
}

[[gnu::noinline]] void Dispatcher::choose_path(Time now, Customer& customer) {
  if (customer.vrf && customer.vrf->is_usable()) review(customer);
  const bool has_choice = !customer.is_left_to_owner && !customer.awaits_announcements;
  if (customer.goes_by_table == (has_choice && customer.has_table_in_force(now))) return;
  if (!customer.goes_by_table) reclaim(now, customer);
  customer.goes_by_table = !customer.goes_by_table;
  customer.set_kernel_forwarding(false);
}

[[gnu::noinline]] void Dispatcher::review(Customer& customer) {
  if (customer.awaits_review || !customer.vrf) return;
  customer.awaits_review = true;
  in_review_.push_back(&customer);
}

void Dispatcher::note_withheld(Customer& customer) {
  has_had_its_share(customer);
  review(customer);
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
    const bool is_too_busy = (load_.is_overloaded || (load_.is_behind && customer->spell == spell_)) &&
                             customer->passed_in_spell > kFramesInSpell;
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
  send_whole(customer, Plane::control, {frame.port, header});
}

[[gnu::noinline]] void Dispatcher::punt(Time now, Customer& customer, Plane plane, const wire::Frame& frame) {
  if (customer.steering == Kind::closed) return drop(Drop::no_term);
  const bool must_wait =
      customer.steering == Kind::hold ||
      (plane == Plane::data && (!customer.punted.empty() || customer.data.link->is_congested()));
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
void Dispatcher::readmit(Customer& customer, const wire::FrameQueue& frames, auto visit) {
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
      if (!useless && (!has_way(*customer) || customer->data.link->is_congested())) return false;
      const Backlog::Block block = customer->punted.pop();
      held_bytes_ -= block.frames.bytes();
      readmit(*customer, block.frames,
              [&](const Circuit& /*circuit*/, Plane plane, const wire::Frame& frame) {
                if (useless) return drop(Drop::hold_overflow);
                send_punted(now, *customer, plane, frame);
              });
    }
    return true;
  });
}

bool Dispatcher::has_had_its_share(Customer& customer) const {
  if (std::exchange(customer.spell, spell_) != spell_) customer.passed_in_spell = 0;
  return ++customer.passed_in_spell > kFramesInSpell;
}

// False if the frame must wait after all.
bool Dispatcher::pass_on(Time now, Customer& customer, Plane plane, const wire::Frame& frame) {
  if (plane == Plane::data) {
    if (awaits_window(now, customer)) return false;
    if (park(now, customer, frame)) return true;
    if (awaits_answer(now, customer)) return false;
  }
  send_unparked(customer, plane, frame);
  return true;
}

// The few packets that a table cannot decide are parked, so that a host's crash loses none of them either.
void Dispatcher::send_punted(Time now, Customer& customer, Plane plane, const wire::Frame& frame) {
  if (plane == Plane::data && goes_to_owner(customer) && owes_lookups(customer))
    send_lookups(now, fabric_, customer, frame);
  if (plane == Plane::control || !park(now, customer, frame)) send_unparked(customer, plane, frame);
}

void Dispatcher::send_unparked(Customer& customer, Plane plane, const wire::Frame& frame) {
  if (customer.steering == Kind::open) {
    // The frame gets no answer, so only the link's window can count its work.
    if (plane == Plane::data) customer.data.link->add_work(customer.attachment.acl_cost());
    customer.count_received(frame);
  }
  send_whole(customer, plane, frame);
}

[[gnu::noinline]] void Dispatcher::answer_for_absent_owner(Time now, Customer& customer,
                                                           const Circuit& circuit, const wire::Frame& frame) {
  if (will_owner_answer(fabric_, customer) || !customer.has_table_in_force(now)) return;
  answer_neighbour_request(now, egress_, customer, circuit, frame);
  if (may_amend_table(customer)) learn_neighbour(now, customer, frame);
}

void Dispatcher::send_prompt(Time now, Customer& customer, const wire::Frame& frame) {
  if (customer.steering == Kind::open) return send_whole(customer, Plane::control, frame);
  steer(now, customer, *customer.attachment.find_circuit(frame.port.vni), Plane::control, frame);
}

void Dispatcher::send_whole(const Customer& customer, Plane plane, const wire::Frame& frame) {
  const Customer::Target& target = plane == Plane::data ? customer.data : customer.control;
  const auto kind = customer.steering == Kind::open ? wire::RecordKind::frame : wire::RecordKind::relayed;
  const MutableBytes room =
      fabric_.add(*target.link, {kind, customer.id, target.epoch, frame.port}, frame.bytes.size());
  std::memcpy(room.data(), frame.bytes.data(), room.size());
}

bool Dispatcher::park(Time now, Customer& customer, const wire::Frame& frame) {
  if (customer.steering != Kind::open || !customer.parked.is_welcome(now)) return false;
  const bool whole =
      customer.goes_by_table || !goes_to_owner(customer) || customer.parked.is_wanted_whole(now);
  if (!customer.parked.is_in_use()) [[unlikely]]
    parking_.push_back(&customer);
  const auto head = customer.parked.park(now, lot_, frame);
  if (!head) return false;
  if (unanswered_cost(customer) >= kLeastWindow) [[unlikely]]
    draw_on_pool(customer);
  const bool from_core = frame.port.vni == customer.attachment.core().vni;
  const Bytes start = whole ? frame.bytes : frame.bytes.first(head_bytes(frame.bytes, from_core));
  Writer out(fabric_.add(*customer.data.link,
                         {wire::RecordKind::head, customer.id, customer.data.epoch, frame.port},
                         wire::Head::kBytes + start.size()));
  wire::write(out, *head);
  out.bytes(start);
  return true;
}

[[gnu::noinline]] void Dispatcher::hold(Time now, Customer& customer, const wire::Frame& frame) {
  excuse_stall(now);
  const size_t before = customer.backlog.bytes();
  // Part of the room is kept for customers that use little of it, and the last part for handovers.
  const bool is_handover = customer.steering == Kind::hold && !customer.goes_by_table;
  customer.offered = std::clamp(customer.offered, allowance(), allowance() + kLongestSurplus) + 1;
  if (!load_.is_overloaded || before == 0 || is_handover) {
    customer.is_shed = false;
    watch_backlog(now, customer);
  } else if (now - customer.backlog_seen_at > fabric_.stretched(kShedAfter)) {
    customer.is_shed |= before > customer.backlog_seen_bytes;
    watch_backlog(now, customer);
  }
  if (customer.is_shed && before >= kModestBytes) return drop(Drop::overload);
  size_t limit = is_handover || held_bytes_ < kPlentyBytes ? kMaxHeldBytesEach : kModestBytes;
  if (!is_handover && has_full_window(customer)) limit = std::min(limit, kMaxBytesBehindWindow);
  if (before >= limit || held_bytes_ >= (is_handover ? kMaxHeldBytes : kMaxQueuedBytes))
    return drop(Drop::hold_overflow);
  if (before == 0) waiting_.push_back(&customer);
  customer.backlog.push(now, frame);
  held_bytes_ += customer.backlog.bytes() - before;
}

// A backlog that has grown while the gate did not run says nothing of what the gate can carry.
void Dispatcher::excuse_stall(Time now) {
  const Duration stall = now - std::exchange(ran_at_, now) - fabric_.stretched(kLongestSpell);
  if (stall <= Duration{}) return;
  for (Customer* customer : waiting_)
    customer->backlog_seen_at = std::min(customer->backlog_seen_at + stall, now);
}

bool Dispatcher::can_hold(const Customer& customer) const {
  return customer.backlog.bytes() < kMaxHeldBytesEach / 2 && held_bytes_ < kMaxHeldBytes / 4 * 3;
}

[[gnu::noinline]] void Dispatcher::grant(Customer& customer, node::Link& host, wire::Ticket ticket) {
  send_grant(customer, host, ticket);
  if (customer.steering == Kind::hold) customer.granted_in_hold.push_back(ticket);
}

void Dispatcher::repeat_grants(Customer& customer, node::Link& next_owner) {
  for (const wire::Ticket ticket : std::exchange(customer.granted_in_hold, {}))
    send_grant(customer, next_owner, ticket);
}

[[gnu::noinline]] void Dispatcher::take_copy(Time now, const Customer& customer, const wire::Record& record) {
  Reader in(record.payload);
  const wire::WaitingCopy copy = wire::read_waiting_copy(in);
  const wire::Frame frame{record.header.port, in.rest()};
  if (!in.ok() || !wire::parse_ethernet(frame.bytes) || frame.bytes.size() > wire::kMaxFrameBytes ||
      record.header.epoch != customer.gate.epoch())
    return drop(Drop::malformed);
  granted_.keep(now - copy.age_ms * 1ms, customer.id, record.header.epoch, copy.ticket(), frame);
}

void Dispatcher::send_grant(const Customer& customer, node::Link& host, wire::Ticket ticket) {
  Writer(fabric_.add(host, {wire::RecordKind::granted, customer.id}, sizeof ticket)).u32(raw(ticket));
}

[[gnu::noinline]] bool Dispatcher::on_sequel(Time now, const Customer& customer, Epoch owner,
                                             wire::Ticket ticket) {
  return granted_.on_sequel(now, customer.id, owner, ticket, customer.parked.find(ticket) != nullptr);
}

void Dispatcher::on_owner(Time now, Customer& customer, Epoch owner) {
  using enum GrantedFrames::Succession;
  GrantedFrames::Succession how = customer.gate.was_handed_over() ? handover : failure;
  if (customer.gate.is_new_gate() && granted_.owner_of(customer.id) < ownership::term_of(owner))
    how = by_other_gate;
  Backlog frames = granted_.on_owner(now, customer.id, owner, how);
  if (frames.empty()) return;
  release_deferred(now);  // which came later
  send_again(customer, discounted(now, customer, std::move(frames)));
}

[[gnu::noinline]] void Dispatcher::defer(Time now, Customer& customer, const wire::Frame& frame,
                                         wire::Port next_hop) {
  Deferred& deferred = deferred_[customer.id];
  deferred.customer = &customer;
  if (!deferred.has_room(frame.port.vni, next_hop) || held_bytes_ >= kPlentyBytes)
    return drop(Drop::hold_overflow);
  deferred.push({now, frame.port, next_hop, copy_of(frame.bytes)});
  held_bytes_ += frame.bytes.size();
}

// Once there is no stand-in they join the backlog, which knows what to do in a hold or after this gate's
// leaving.
void Dispatcher::release_deferred(Time now) {
  for (auto& [id, deferred] : deferred_) {
    Customer* customer = deferred.customer;
    const bool has_stand_in = customer->steering == Kind::open && !goes_to_owner(*customer);
    Backlog frames;
    for (; !deferred.packets.empty(); deferred.pop()) {
      const auto& [since, port, next_hop, frame] = deferred.packets.front();
      const bool is_overdue = now - since > kLongestDeferral;
      if (has_stand_in && !is_overdue) break;
      held_bytes_ -= frame.size();
      is_overdue ? drop(Drop::hold_overflow) : frames.push(now, {port, frame});
    }
    send_again(*customer, std::move(frames));
  }
  std::erase_if(deferred_, [](const auto& entry) { return entry.second.packets.empty(); });
}

void Dispatcher::recall(Time now, Customer& customer, wire::Ticket from) {
  if (customer.parked.find(from) == nullptr) return;  // an earlier refusal has seen to it
  ++recalls_;
  Backlog frames;
  customer.parked.recall(now, lot_, from, [&](const wire::Frame& frame) { keep(now, frames, frame); });
  send_again(customer, std::move(frames));
}

void Dispatcher::reclaim(Time now, Customer& customer) {
  Backlog frames;
  customer.parked.reclaim(now, lot_, kLongestHold, [&](const wire::Frame& frame) {
    ++reclaimed_;
    keep(now, frames, frame);
  });
  send_again(customer, std::move(frames));
}

void Dispatcher::keep(Time now, Backlog& frames, const wire::Frame& frame) {
  held_bytes_ + frames.bytes() < kMaxHeldBytes ? frames.push(now, frame) : drop(Drop::hold_overflow);
}

// They go before the frames that came later and are waiting. Those that the table has punted have paid its
// policers, and do not pass it again.
void Dispatcher::send_again(Customer& customer, Backlog frames) {
  Backlog& queue = customer.goes_by_table ? customer.punted : customer.backlog;
  if (queue.empty() && !frames.empty()) (customer.goes_by_table ? punting_ : waiting_).push_back(&customer);
  held_bytes_ += frames.bytes();
  queue.put_before(std::move(frames));
}

Time Dispatcher::poll(Time now) {
  load_ = network_.load();
  excuse_stall(now);
  count_pools();
  release_deferred(now);
  for (Customer* customer : in_review_) choose_path(now, *customer);
  release_punted(now);
  const Time release_at = release(now);
  egress_.flush();
  finish_reviews(now);
  // A frame that goes by its host costs more than one that is queued, so such a spell may last.
  const auto goes_by_table = [](const Customer* customer) { return customer->goes_by_table; };
  if (!load_.is_behind ||
      (now >= spell_began_at_ + kLongestSpell && std::ranges::any_of(waiting_, goes_by_table))) {
    ++spell_;
    spell_began_at_ = now;
  }
  const Time review_at = std::ranges::any_of(in_review_, is_taking_over) ? now + kFromHookToSocket : kNever;
  return std::min({release_at, review_at, sweep(now), punting_.empty() ? kNever : now + kLongestHold});
}

// The dynamic threshold of a shared-buffer switch: a customer may use as much as the pool has left.
bool Dispatcher::has_full_window(const Customer& customer) const {
  const Cost own = unanswered_cost(customer);
  if (own < kLeastWindow) [[likely]]
    return false;
  const auto used = pools_used_.find(customer.data.link);
  return used != pools_used_.end() && own + used->second >= pool_;
}

bool Dispatcher::awaits_window(Time now, const Customer& customer) const {
  return has_full_window(customer) && customer.steering == Kind::open &&
         customer.parked.has_head_younger_than(now, kWindowProbe);
}

// For a head that has just been sent.
[[gnu::noinline]] void Dispatcher::draw_on_pool(Customer& customer) {
  const bool is_first = !std::exchange(customer.draws_on_pool, true);
  if (is_first) drawing_.push_back(&customer);
  pools_used_[customer.data.link] += is_first ? unanswered_cost(customer) : customer.attachment.acl_cost();
}

// Gives back what has been answered.
void Dispatcher::count_pools() {
  pools_used_.clear();
  std::erase_if(drawing_, [this](Customer* customer) {
    const Cost own = unanswered_cost(*customer);
    customer->draws_on_pool = own >= kLeastWindow;
    if (customer->draws_on_pool) pools_used_[customer->data.link] += own;
    return !customer->draws_on_pool;
  });
}

uint64_t Dispatcher::allowance() const { return rounds_behind_ * kFramesInSpell; }

// A long backlog alone proves nothing: a hold or a stall leaves one too, and with fewer turns it would grow.
bool Dispatcher::is_heavy(const Customer& customer) const {
  return customer.backlog.bytes() > kLightBytes && customer.offered > allowance();
}

Time Dispatcher::release(Time now) {
  // Each round ends with a datagram to each peer, so where those are dear the rounds must not get short.
  const Duration slice = std::max(kReleaseSlice, fabric_.linger() / 6);
  const Time until = load_.is_overloaded ? network_.now() + slice : kNever;
  bool is_time_up = false;
  const bool serves_heavy =
      !load_.is_overloaded || !load_.is_behind || ++rounds_behind_ % kRoundsPerHeavyTurn == 0;
  for (int blocks = 0; !waiting_.empty();) {
    const int before = blocks;
    // Those who were served go to the back, so that the next opening goes to someone else.
    std::vector<Customer*> served;
    std::erase_if(waiting_, [&](Customer* customer) {
      if (is_time_up || (is_heavy(*customer) && !serves_heavy) || !release_block(now, *customer))
        return false;
      is_time_up = load_.is_overloaded && network_.now() >= until;
      ++blocks;
      if (!customer->backlog.empty()) served.push_back(customer);
      return true;
    });
    waiting_.insert(waiting_.end(), served.begin(), served.end());
    if (blocks == before) return now + kLongestHold;  // a bundle or a signal will come first
    if (blocks >= kBlocksInRound || is_time_up) return now;
  }
  return kNever;
}

bool Dispatcher::release_block(Time now, Customer& customer) {
  if (customer.vrf) choose_path(now, customer);
  const bool useless = is_useless(now, customer, customer.backlog);
  if (!useless && !customer.goes_by_table &&
      (!has_way(customer) || customer.data.link->is_congested() || awaits_answer(now, customer) ||
       awaits_window(now, customer) || must_go_by_table(customer))) {
    watch_backlog(now, customer);
    return false;
  }

  const Backlog::Block block = customer.backlog.pop();
  held_bytes_ -= block.frames.bytes();
  Backlog kept;
  readmit(customer, block.frames, [&](const Circuit& circuit, Plane plane, const wire::Frame& frame) {
    if (useless) return drop(Drop::hold_overflow);
    if (customer.goes_by_table)
      return plane == Plane::data ? tables_.add(now, customer, circuit, frame)
                                  : punt(now, customer, plane, frame);
    if (!pass_on(now, customer, plane, frame)) kept.push(block.since, frame);
  });
  tables_.run(now);
  held_bytes_ += kept.bytes();
  customer.backlog.put_before(std::move(kept));
  return true;
}

Time Dispatcher::sweep(Time now) {
  if (now >= sweep_at_) {
    sweep_at_ = now + kSweepInterval;
    std::erase_if(parking_, [&](Customer* customer) {
      customer->parked.sweep(lot_);
      return !customer->parked.is_in_use();
    });
    lot_.trim();
    granted_.sweep(now);
  }
  return parking_.empty() && granted_.empty() ? kNever : sweep_at_;
}

void Dispatcher::measure(Metrics& metrics) const {
  metrics.add({"recalls_total", "Times that a host needed parked frames whole."}, recalls_);
  metrics.add({"frames_reclaimed_total", "Frames that one host left unanswered, and that went to another."},
              reclaimed_);
  metrics.add({"held_bytes", "Of frames that wait for a handover or a busy host."}, held_bytes_);
}

}  // namespace perch::io
