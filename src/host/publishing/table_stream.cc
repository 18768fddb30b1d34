#include "host/publishing/table_stream.h"

namespace perch::host {
namespace {

using Start = fib::Chunk::Start;

constexpr size_t kChunkBytes = 1200;  // so that it needs no more than one datagram on any path, as a rule
constexpr int kChunksInPoll = 4;
constexpr Cost kRouteCost = 80;

// The hosts could not carry all the traffic, so a gate goes on by a table that is behind. But the segments
// that wait meanwhile include keepalives, and the shortest hold time is 3 s.
constexpr Duration kMaxTableLag = 1s;

}  // namespace

void TableStream::on_message(Time now, const fib::Message& message) {
  if (state_ == State::closed || message.stream != window_.stream()) return;
  if (const auto* answer = std::get_if<fib::Answer>(&message.body);
      answer != nullptr && state_ == State::offered) {
    state_ = State::answered;
    answer_ = *answer;
    if (!first_answer_) first_answer_ = answer_;
    may_be_in_use_ = is_to_gate_ && answer_.is_in_use;
  } else if (const auto* ack = std::get_if<fib::Ack>(&message.body)) {
    on_page(*ack);
    is_wanted_whole_ |= ack->wants_whole;
    const std::optional<SendWindow::Receipt> receipt = window_.on_ack(now, *ack);
    if (!receipt) return;
    awaits_copy_ = false;
    may_be_in_use_ = receipt->is_synchronous || window_.has_synchronous_chunk();
    if (receipt->through > applied_through_) behind_since_ = receipt->sent_at;
    applied_through_ = std::max(applied_through_, receipt->through);
  } else if (std::holds_alternative<fib::Reset>(message.body)) {
    state_ = State::closed;
    window_.close();
    publisher_.reset();
    if (!first_answer_) first_answer_.emplace();
    may_be_in_use_ = false;
    offer_at_ = now + ownership::kRepeatSlowly;
  }
}

// Every chunk asks for a page. So a gate that acknowledges one without any has none to give.
void TableStream::on_page(const fib::Ack& ack) {
  if (ack.applied == 0 || (ack.page && ack.page->after != wants_neighbours_after_)) return;
  if (ack.page) last_neighbours_ = ack.page->neighbours;
  if (last_neighbours_.empty()) wants_neighbours_after_.reset();
}

std::vector<fib::Neighbour> TableStream::take_last_neighbours() {
  if (!last_neighbours_.empty()) wants_neighbours_after_ = last_neighbours_.back();
  return std::exchange(last_neighbours_, {});
}

Time TableStream::poll(Time now, const TableSource& source, const TableStream& to_gate, Cost& spent) {
  if (state_ == State::closed && now < offer_at_) return offer_at_;
  if (state_ == State::closed || is_wanted_whole_ || (publisher_ && publisher_->has_gap(source.entries)) ||
      (awaits_copy_ && !to_gate.shares_last_routes()))
    offer(now, source);
  if (state_ == State::answered && (to_gate.first_answer_ || !source.is_recovering)) open(source, to_gate);

  // A gate that is not heard lets no segment out anyway.
  const bool is_behind = applied_through(source) < source.head.index && window_.hears_node();
  behind_since_ = is_behind ? std::min(behind_since_, now) : kNever;

  for (int chunks = 0; chunks < kChunksInPoll && next_chunk_at(now, source) <= now; ++chunks)
    spent += send_chunk(now, source);
  return std::min(next_chunk_at(now, source), window_.retransmit(now));
}

uint64_t TableStream::applied_through(const TableSource& source) const {
  const bool is_in_step = publisher_ && window_.empty() && !publisher_->has_updates(source.entries);
  return is_in_step || !may_be_in_use_ ? source.head.index : applied_through_;
}

void TableStream::offer(Time now, const TableSource& source) {
  state_ = State::offered;
  awaits_copy_ = is_wanted_whole_ = false;
  publisher_.reset();
  window_.offer(now,
                {source.entries.table.prefixes(), /*takes_lookups=*/true, source.entries.links.has_bfd()});
}

// A sandbox that has restarted overlays the table that its gate forwards by, and any other that is as recent.
// After a gap it must replace even those, or the routes that it withdrew in the gap would stay. A node that
// would be left without the gate's last routes copies them.
void TableStream::open(const TableSource& source, const TableStream& to_gate) {
  const fib::Answer gates_table = to_gate.first_answer_.value_or(fib::Answer{});
  const std::optional<uint64_t> cursor = source.history.cursor_for(answer_.version);
  if (cursor && *cursor >= source.entries.log.begin()) {
    start_ = Start::resume;
  } else {
    const bool has_last_routes =
        gates_table.is_in_use && (is_to_gate_ || answer_.version.complete >= gates_table.version.newest);
    start_ = source.is_recovering && has_last_routes && !has_opened_ ? Start::overlay : Start::replace;
  }
  awaits_copy_ = !is_to_gate_ && to_gate.shares_last_routes() && answer_.shares_last_routes &&
                 (start_ == Start::replace || (gates_table.is_overlaid && !answer_.is_overlaid));
  if (awaits_copy_) start_ = Start::overlay;
  is_overlay_ = start_ == Start::overlay || (start_ == Start::resume && answer_.is_overlaid);
  if (start_ == Start::resume) {
    publisher_.emplace(*cursor, is_overlay_);
  } else {
    publisher_.emplace(source.entries, is_overlay_, answer_.heeds_awaited);
  }
  wants_neighbours_after_ = is_to_gate_ && is_overlay_ ? std::optional(fib::Neighbour{}) : std::nullopt;
  last_neighbours_.clear();
  state_ = State::open;
  has_opened_ = true;
  sent_ = {.is_synchronous = may_be_in_use_};
}

bool TableStream::shares_last_routes() const {
  return state_ == State::open && is_overlay_ && answer_.shares_last_routes;
}

// As it is once the node has all that the publisher has given so far.
fib::TableState TableStream::table_state(Time now, const TableSource& source) const {
  const bool has_all = !publisher_->has_updates(source.entries);
  fib::Version version = source.history.version_at(publisher_->cursor());
  if (publisher_->is_walking()) version.complete = {};
  // Otherwise it is left at the last change, so that a keepalive costs no chunk.
  if (has_all && source.may_change_gate) version.complete = source.head;
  version.complete = std::max(version.complete, sent_.version.complete);
  const bool is_overdue = behind_since_ != kNever && now >= behind_since_ + kMaxTableLag;
  const bool may_sweep = has_all && routing::FibReader::is_settled(source.entries.table);
  return {
      .version = version,
      .is_synchronous = is_to_gate_ && (has_all || (sent_.is_synchronous && !is_overdue)),
      .is_recovering = source.is_recovering || wants_neighbours_after_ || (!may_sweep && sent_.is_recovering),
      .revision = has_all ? std::max(source.revision, sent_.revision) : sent_.revision,
      .wants_neighbours_after = wants_neighbours_after_};
}

Time TableStream::next_chunk_at(Time now, const TableSource& source) const {
  if (state_ != State::open || !window_.has_room()) return kNever;
  if (awaits_copy_) return window_.empty() ? now : kNever;
  if (start_ != Start::none || publisher_->is_walking()) return now;
  return publisher_->has_updates(source.entries) || table_state(now, source) != sent_ ? now : kNever;
}

Cost TableStream::send_chunk(Time now, const TableSource& source) {
  const fib::Update update = publisher_->take(source.entries, kChunkBytes);
  sent_ = table_state(now, source);
  may_be_in_use_ |= sent_.is_synchronous;
  is_overlay_ &= sent_.is_recovering || publisher_->is_walking();
  const bool has_all = !publisher_->has_updates(source.entries);
  window_.send(now,
               {.start = start_, .state = sent_, .update = fib::encode(update), .follows_copy = awaits_copy_},
               has_all ? source.head.index : sent_.version.complete.index);
  start_ = Start::none;
  return kRouteCost * update.routes.size();
}

}  // namespace perch::host
