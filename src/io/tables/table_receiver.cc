#include "io/tables/table_receiver.h"

#include <spdlog/spdlog.h>

#include "base/archive.h"
#include "io/datapath/table_forwarder.h"
#include "io/tables/lookups.h"
#include "io/tables/orphaned_table.h"
#include "io/tables/table_message.h"

namespace perch::io {
namespace {

using Start = fib::Chunk::Start;
using Stream = ReceivedTable::Stream;

constexpr Cost kChunkCost = 1 * kMicrosecond;
constexpr Cost kEntryCost = 200;
constexpr Cost kSliceCost = 400 * kMicrosecond;
constexpr Cost kShortSliceCost = 30 * kMicrosecond;  // one full chunk, or a window of small ones

// So small a chunk is applied as it arrives, and so before the signal behind it that starts the next term.
constexpr size_t kSmallChunkBytes = 200;

void set_usable(Customer& customer, bool is_usable) {
  if (customer.vrf && customer.vrf->is_usable() != is_usable) customer.vrf->set_usable(is_usable);
}

void set_revision(Customer& customer, Revision revision) {
  if (std::exchange(customer.table.revision, revision) != revision)
    customer.vrf->set_dark(customer.table.dark_circuits());
}

void clear_table(Customer& customer) {
  ReceivedTable& table = customer.table;
  set_usable(customer, false);
  if (customer.vrf) customer.vrf->clear();
  table.version = {};
  table.groups = 0;
  table.is_overlaid = false;
}

void drop_table(Customer& customer) {
  ReceivedTable& table = customer.table;
  clear_table(customer);
  if (!table.stream || table.stream->state != Stream::State::open) return;
  table.stream->state = Stream::State::lost;
  table.stream->waiting.clear();
  table.stream->copy.reset();
  table.stream->is_amended = false;
}

// An owner revises its own entries for a new config, but it cannot revise those from before a restart.
void remove_forbidden_routes(Customer& customer) {
  ReceivedTable& table = customer.table;
  const Revision narrowed_in = table.route_sources.narrowed_in();
  if (narrowed_in <= table.revision) return;
  if (may_amend_table(customer)) mark_table_amended(customer);
  if (!table.is_overlaid || narrowed_in <= table.last_routes_checked) return;
  std::optional<fib::Forbidden> forbidden = table.route_sources.forbidden_since(table.revision);
  // With no host to forward instead, the table is not given up for a mere doubt.
  if (!forbidden && table.stream->is_amended) return;
  if (!forbidden) return drop_table(customer);
  table.last_routes_checked = narrowed_in;
  customer.vrf->remove_last_routes(*std::move(forbidden));
}

void enter(Customer& customer, const fib::TableState& state) {
  ReceivedTable& table = customer.table;
  table.version = state.version;
  table.stream->wants_neighbours_after = state.wants_neighbours_after;
  if (table.is_complete()) customer.vrf->commit_table();
  if (table.is_complete() && table.is_overlaid && !state.is_recovering) {
    table.is_overlaid = false;
    customer.vrf->sweep();
  }
  if (state.revision >= table.revision) table.is_owner_behind = false;
  const bool is_all_the_owners = table.is_complete() && !table.is_overlaid;
  if (is_all_the_owners && state.revision != Revision{}) set_revision(customer, state.revision);
  if (is_all_the_owners && !state.is_recovering) customer.gate.on_table_relearned(table.stream->epoch);
  const bool is_gate = customer.gate.epoch() == table.stream->epoch;
  if (is_gate || !state.is_synchronous) set_usable(customer, state.is_synchronous);
}

}  // namespace

void TableReceiver::on_record(Time now, const node::Link& from, Customer& customer,
                              const wire::Record& record) {
  if (std::ranges::count(customer.io_nodes, from.incarnation()) != 0)
    return on_record_of_io_node(now, from, customer, record);
  const Epoch epoch = record.header.epoch;
  // An owner repeats its offer until this node has been given the customer, and the term.
  if (customer.state == Customer::State::dropped ||
      !customer.gate.accepts_table_from(from.incarnation(), epoch))
    return;
  std::optional<fib::Message> message = load<fib::Message>(record.payload);
  if (!message) return drops_.count(Drop::malformed);
  if (const auto* of_bfd = std::get_if<fib::BfdMessage>(&message->body))
    return of_bfd->epoch == epoch ? bfd_.on_message(now, from, customer, *of_bfd)
                                  : drops_.count(Drop::malformed);
  const std::optional<Stream>& stream = customer.table.stream;
  const auto order = stream ? std::pair(epoch, message->stream) <=> std::pair(stream->epoch, stream->number)
                            : std::strong_ordering::greater;
  const auto* offer = std::get_if<fib::Offer>(&message->body);
  if (offer != nullptr && std::is_gt(order)) {
    on_offer(now, customer, {from.peer(), epoch, message->stream}, *offer);
    bfd_.on_offer(customer, epoch, *offer);
  } else if (std::is_neq(order)) {
    return;
  }

  if (stream->is_amended) {
    agenda_.wake(customer.id);
  } else if (stream->state != Stream::State::open) {
    send(customer, fib::Reset{.ends_bfd = true});
  } else if (offer != nullptr) {
    fib::Version version = customer.table.version;
    if (!customer.table.may_be_resumed) version.complete = {};
    send(customer, fib::Answer{version, customer.vrf && customer.vrf->is_usable(), customer.table.is_overlaid,
                               /*heeds_awaited=*/true, /*shares_last_routes=*/true, /*ends_bfd=*/true});
  } else if (auto* chunk = std::get_if<fib::Chunk>(&message->body)) {
    on_chunk(now, customer, std::move(*chunk));
  } else if (const auto* request = std::get_if<fib::LookupRequest>(&message->body)) {
    if (owes_lookups(customer)) send_lookups(now, fabric_, customer, *request);
  }
}

void TableReceiver::on_record_of_io_node(Time now, const node::Link& from, Customer& customer,
                                         const wire::Record& record) {
  const std::optional<fib::Message> message = load<fib::Message>(record.payload);
  if (!message) return drops_.count(Drop::malformed);
  if (const auto* request = std::get_if<fib::PageRequest>(&message->body))
    return copier_.on_request(now, from, customer, record.header.epoch, message->stream, *request);
  const auto* page = std::get_if<fib::Page>(&message->body);
  if (page == nullptr || !customer.table.is_copying()) return;
  const Stream& stream = *customer.table.stream;
  if (stream.copy->gate.get() != &from || stream.epoch != record.header.epoch ||
      stream.number != message->stream || stream.copy->request.from != page->from)
    return;
  if (const Result<> applied = copier_.on_page(now, customer, *page); !applied) {
    agenda_.wake(customer.id);
    return refuse(customer, applied.error());
  }
  customer.table.progress_at = now;
  if (!stream.has_next_chunk()) return;
  apply_next(now, customer);
  owe_ack(customer);
  enqueue(customer);
}

void TableReceiver::begin_copy(Customer& customer, Position position) {
  ReceivedTable& table = customer.table;
  agenda_.wake(customer.id);
  const auto gate = customer.gate.other_gate_of(ownership::term_of(table.stream->epoch));
  if (!gate) return drop_table(customer);
  clear_table(customer);
  customer.vrf->begin_table();
  set_revision(customer, customer.attachment.revision());
  table.stream->copy = {fabric_.watch(*gate), {.position = position, .revision = table.revision}};
}

void TableReceiver::on_offer(Time now, Customer& customer, Stream stream, const fib::Offer& offer) {
  // No later owner may overlay routes whose time is up.
  if (now >= customer.gate.routes_deadline()) drop_table(customer);
  if (retry_vrf(fib_, customer)) agenda_.wake(customer.id);
  stream.offered_routes = offer.prefixes;
  stream.takes_lookups = offer.takes_lookups;
  if (may_fit(customer, stream)) {
    customer.table.progress_at = now;
  } else {
    stream.state = Stream::State::refused;
  }
  customer.table.stream = std::move(stream);
}

// Each try takes memory and time from the other customers. So a table that did not fit is tried again only
// once it is a good deal smaller or the room larger, or if the host that offered it may have lied.
bool TableReceiver::may_fit(const Customer& customer, const Stream& offered) const {
  const std::optional<ReceivedTable::Overflow>& overflow = customer.table.overflow;
  return customer.vrf && (!overflow || offered.owner.incarnation != overflow->owner ||
                          offered.offered_routes < overflow->routes - overflow->routes / 8 ||
                          room_for(customer) > overflow->room_bytes + overflow->room_bytes / 8);
}

// A table that does not fit beside the one that it is to replace may well fit without it.
void TableReceiver::refuse(Customer& customer, const Error& cause) {
  ReceivedTable& table = customer.table;
  const Stream& stream = *table.stream;
  spdlog::warn("event=table_refused customer={} epoch={} cause={:?}", raw(customer.id), raw(stream.epoch),
               cause.message);
  const bool had_two = customer.vrf->has_table() && !table.is_complete() && !table.is_overlaid;
  if (!had_two)
    table.overflow = {stream.owner.incarnation,
                      std::max<size_t>(stream.offered_routes, customer.vrf->routes()), room_for(customer)};
  drop_table(customer);
}

size_t TableReceiver::room_for(const Customer& customer) const {
  return fib_.capacity_bytes() - fib_.used_bytes() + fib_.overflow().unused() + customer.vrf->bytes();
}

void TableReceiver::on_chunk(Time now, Customer& customer, fib::Chunk chunk) {
  Stream& stream = *customer.table.stream;
  owe_ack(customer);
  const uint64_t sequence = chunk.sequence;
  if (sequence <= stream.applied || sequence > stream.applied + fib::kWindowChunks) return;
  const bool is_quick = sequence == stream.applied + 1 && chunk.update.size() <= kSmallChunkBytes &&
                        spent_at_once_ < kSliceCost;
  const auto [added, is_new] = stream.waiting.try_emplace(sequence, std::move(chunk));
  if (is_new && sequence == 1 && added->second.follows_copy)
    begin_copy(customer, added->second.state.version.newest);
  if (is_quick && stream.has_next_chunk()) spent_at_once_ += apply_next(now, customer);
  enqueue(customer);
}

void TableReceiver::enqueue(Customer& customer) {
  if (customer.table.is_queued || !customer.table.stream->has_next_chunk()) return;
  customer.table.is_queued = true;
  (customer.gate.epoch() == customer.table.stream->epoch ? own_queue_ : other_queue_).push_back(&customer);
}

void TableReceiver::owe_ack(Customer& customer) {
  if (!customer.table.owes_ack) unacknowledged_.push_back(&customer);
  customer.table.owes_ack = true;
}

Cost TableReceiver::apply_in_turn(Time now, std::deque<Customer*>& queue, Cost slice) {
  Cost spent = 0;
  while (spent < slice && !queue.empty()) {
    Customer& customer = *queue.front();
    queue.pop_front();
    customer.table.is_queued = false;
    Stream& stream = *customer.table.stream;
    if (!customer.gate.accepts_table_from(stream.owner.incarnation, stream.epoch)) stream.waiting.clear();
    if (!stream.has_next_chunk()) continue;
    spent += apply_next(now, customer);
    owe_ack(customer);
    enqueue(customer);
  }
  return spent;
}

bool TableReceiver::poll(Time now) {
  spent_at_once_ = 0;
  // While packets wait, a chunk or so from each queue in a round keeps the tables going.
  const runtime::Load load = network_.load();
  const Cost slice = load.is_behind || load.is_overloaded ? kShortSliceCost : kSliceCost;
  const Cost spent = apply_in_turn(now, own_queue_, slice);
  apply_in_turn(now, other_queue_, std::max(slice - std::min(slice, spent), kChunkCost));
  for (Customer* customer : unacknowledged_) {
    customer->table.owes_ack = false;
    const Stream& stream = *customer->table.stream;
    fib::Ack ack{.applied = stream.applied, .wants_whole = stream.wants_whole};
    for (const auto& [sequence, chunk] : stream.waiting) ack.waiting |= 1U << (sequence - stream.applied - 1);
    if (const auto& after = stream.wants_neighbours_after; after && customer->vrf)
      ack.page = {*after, customer->vrf->last_neighbours(*after, fib::NeighbourPage::kMaxNeighbours)};
    if (stream.state == Stream::State::open) send(*customer, std::move(ack));
  }
  unacknowledged_.clear();
  return !own_queue_.empty() || !other_queue_.empty();
}

Cost TableReceiver::apply_next(Time now, Customer& customer) {
  ReceivedTable& table = customer.table;
  Stream& stream = *table.stream;
  const std::pair before(state_of(customer), table.is_overlaid);
  const fib::Chunk chunk = std::move(stream.waiting.extract(++stream.applied).mapped());
  const std::optional<fib::Update> update = fib::decode(chunk.update);
  const bool is_sound =
      update && (chunk.sequence == 1) == (chunk.start != Start::none) && chunk.start <= Start::overlay;
  if (!is_sound || !customer.vrf) {
    drops_.count(Drop::malformed);
    drop_table(customer);
    agenda_.wake(customer.id);
    return kChunkCost;
  }

  // The last owner's entries become last routes, and nobody can tell which config they have been through.
  if (chunk.start == Start::overlay && !chunk.follows_copy && table.is_owner_behind)
    set_revision(customer, {});
  if (chunk.start > Start::resume) table.is_owner_behind = chunk.follows_copy;
  Result<> applied = start(now, customer, chunk.start);
  if (applied) applied = customer.vrf->apply(now, *update);
  if (applied) {
    for (const fib::Group& group : update->groups) table.groups = std::max(table.groups, raw(group.id));
    if (update->released_groups.size() >= table.groups) table.groups = 0;
    table.progress_at = now;
    if (chunk.state.is_recovering) customer.gate.on_table_relearning(now);
    enter(customer, chunk.state);
    if (table.is_complete()) table.overflow.reset();
  } else {
    refuse(customer, applied.error());
  }
  if (!applied || std::pair(state_of(customer), table.is_overlaid) != before) agenda_.wake(customer.id);
  const Cost cost =
      kChunkCost + kEntryCost * (update->routes.size() + update->groups.size() + update->neighbours.size() +
                                 update->pes.size() + update->released_groups.size());
  network_.note_work(cost);
  return cost;
}

Result<> TableReceiver::start(Time now, Customer& customer, Start how) {
  if (how == Start::none) return Ok{};
  ++starts_.at(raw(how) - 1);
  ReceivedTable& table = customer.table;
  fib::Update release;
  if (how == Start::resume) {
    for (uint32_t id = 1; id <= table.groups; ++id) release.released_groups.push_back(fib::GroupId{id});
  } else if (how == Start::overlay) {
    customer.vrf->begin_overlay();
    table.is_overlaid = true;
    table.last_routes_checked = {};
    agenda_.wake(customer.id);
  } else {
    customer.vrf->begin_table();
    table.is_overlaid = false;
  }
  table.groups = 0;
  table.may_be_resumed = true;
  return customer.vrf->apply(now, release);
}

void TableReceiver::send(const Customer& customer, decltype(fib::Message::body) body) {
  const Stream& stream = *customer.table.stream;
  send_table_message(fabric_, stream.owner, customer.id, stream.epoch, {stream.number, std::move(body)});
}

// An owner that publishes sends no segment before its offer has been answered. One of release 0.2.1 does not
// publish under `forwarding: host`.
bool TableReceiver::on_segment(Customer& customer, Epoch epoch) {
  const std::optional<Stream>& stream = customer.table.stream;
  const bool is_unpublished = stream && stream->epoch < epoch && epoch == customer.gate.epoch();
  if (!is_unpublished || !customer.vrf || !customer.vrf->is_usable()) return false;
  set_usable(customer, false);
  return true;
}

Time TableReceiver::follow_gate(Time now, Customer& customer) {
  using Kind = ownership::Steering::Kind;
  ReceivedTable& table = customer.table;
  const ownership::GateFsm& gate = customer.gate;
  const Time deadline = gate.routes_deadline();
  const bool has_expired = now >= deadline && table.expired_at != deadline;
  if (has_expired) table.expired_at = deadline;
  const bool has_owner_returned =
      table.stream && table.stream->is_amended && table.stream->epoch == gate.epoch() &&
      fabric_.liveness(table.stream->owner.incarnation) == ownership::Liveness::up;
  if (has_expired || has_owner_returned || !customer.vrf ||
      (table.is_complete() && !customer.vrf->has_table()))
    drop_table(customer);
  remove_forbidden_routes(customer);
  if (may_move_table(customer)) {
    if (!std::exchange(table.stream->wants_whole, true))
      spdlog::info("event=table_reloaded customer={} bytes={}", raw(customer.id), customer.vrf->bytes());
    table.may_be_resumed = false;
    owe_ack(customer);
  }
  if (customer.vrf && !table.progress_at) table.progress_at = now;

  // A gate that stays the gate has had every change before the peers, through any change of hosts.
  if (const Epoch term = ownership::term_of(gate.epoch()); term != Epoch{} && term != table.term) {
    table.term = term;
    if (gate.is_new_gate())
      set_usable(customer, table.is_complete() && table.version.complete >= gate.high_water_mark());
  }
  if (const Kind steering = gate.steering().kind; steering == Kind::relay || steering == Kind::closed)
    set_usable(customer, false);

  Time call_at = deadline > now ? deadline : kNever;
  if (const Time until = awaited_until(now, customer); until > now) call_at = std::min(call_at, until);
  if (table.is_copying()) call_at = std::min(call_at, copier_.fetch(now, customer));
  const bool owes_reset =
      table.stream && table.stream->state == Stream::State::lost &&
      std::ranges::count(customer.watches, table.stream->owner.incarnation, &node::Link::incarnation) != 0;
  // The owner is also told when it next sends a chunk. Only a node that wants a table cannot wait for that.
  if (!owes_reset || !customer.vrf) return call_at;
  send(customer, fib::Reset{.ends_bfd = true});
  return std::min(call_at, now + ownership::kRepeatSlowly);
}

// A table changes its place by being sent again, which takes an owner that is there and has all of it.
bool TableReceiver::may_move_table(const Customer& customer) const {
  const ReceivedTable& table = customer.table;
  return customer.vrf && customer.vrf->is_misplaced() && table.is_complete() && !table.is_overlaid &&
         table.stream && table.stream->state == Stream::State::open && !customer.gate.is_recovering() &&
         !customer.gate.is_awaiting_term() &&
         fabric_.liveness(table.stream->owner.incarnation) == ownership::Liveness::up;
}

// An owner that does not reach this node must not hold up the move for ever.
Time TableReceiver::awaited_until(Time now, const Customer& customer) {
  const bool is_loading = state_of(customer) == proto::GateReport::TABLE_LOADING ||
                          (customer.bfd.is_loading() && customer.table.progress_at);
  return is_loading ? customer.table.progress_at.value_or(now) + ownership::kGateCutOff : Time{};
}

void TableReceiver::forget(Customer& customer) {
  if (customer.table.is_queued) {
    std::erase(own_queue_, &customer);
    std::erase(other_queue_, &customer);
  }
  if (customer.table.owes_ack) std::erase(unacknowledged_, &customer);
  copier_.forget(customer);
  customer.table = {};
}

proto::GateReport::Table TableReceiver::state_of(const Customer& customer) {
  if (customer.state == Customer::State::dropped) return proto::GateReport::TABLE_NONE;
  if (!customer.vrf || customer.table.overflow) return proto::GateReport::TABLE_NO_ROOM;
  if (customer.vrf->is_usable() && customer.vrf->has_table() && !customer.is_left_to_owner)
    return proto::GateReport::TABLE_IN_USE;
  return customer.table.is_complete() ? proto::GateReport::TABLE_LOADED : proto::GateReport::TABLE_LOADING;
}

void TableReceiver::measure(Metrics& metrics) const {
  metrics.add_each(
      {"table_streams_total", "Streams by which owners have begun to write a customer's table here."},
      starts_, "start", std::array{"resumed", "whole", "overlay"});
}

}  // namespace perch::io
