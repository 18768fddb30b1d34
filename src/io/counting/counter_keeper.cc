#include "io/counting/counter_keeper.h"

#include "io/datapath/table_forwarder.h"
#include "node/counter_page.h"
#include "node/counts.h"

namespace perch::io {
namespace {

// Customers take turns, so that no packet waits for all of them.
constexpr uint32_t kTurns = 8;

proto::KeptCounts kept(CustomerId customer, const proto::Counts& counts) {
  proto::KeptCounts kept;
  kept.set_customer(raw(customer));
  kept.set_last_term(counts.last_term());
  counts.SerializeToString(kept.mutable_counts());
  return kept;
}

}  // namespace

void CounterKeeper::on_assign(Customer& customer, const ownership::Term& term) {
  Held& held = held_[customer.id];
  held.customer = &customer;
  std::erase_if(held.standbys, [&](const auto& each) { return each.first != held.term; });
  term.for_each_term([&](const ownership::Members& each) {
    if (each.standby && each.epoch != held.term) held.standbys.emplace_back(each.epoch, *each.standby);
  });
}

// The leader passes on no more counts, but puts together what each node has; see catalog/last_counts.h.
void CounterKeeper::on_deletion(Time now, Customer& customer, uint64_t unix_ms) {
  const auto found = held_.find(customer.id);
  if (found == held_.end() || customer.attachment.is_border()) return;
  CounterTransfer& transfer = customer.counter_transfer;
  found->second.is_deleted = true;
  if (!transfer.is_readable() && !transfer.copy().empty())
    keep_last(now, found->second, transfer.copied_counts(now), unix_ms);
  found->second.is_last_gate = transfer.counted_term().has_value();
}

void CounterKeeper::on_drop(Time now, Customer& customer, uint64_t unix_ms) {
  const auto held = held_.extract(customer.id);
  if (!held || !held.mapped().is_deleted) return;
  collect_counts(customer);
  std::vector<proto::Counts> all = customer.counter_transfer.all_counts();
  if (held.mapped().is_last_gate && !all.empty()) all.back().set_is_binding(true);
  for (const proto::Counts& counts : all) keep_last(now, held.mapped(), counts, unix_ms);
}

void CounterKeeper::keep_last(Time now, const Held& held, const proto::Counts& counts, uint64_t unix_ms) {
  proto::KeptCounts last = kept(held.customer->id, counts);
  last.mutable_deletion()->set_name(held.name);
  last.mutable_deletion()->set_at_ms(unix_ms);
  deleted_.push_back({std::move(last), now + node::kLastCountsShownFor});
}

void CounterKeeper::send(node::Link& to, CustomerId customer, Epoch term, const proto::CountsCopy& part) {
  const size_t size = part.ByteSizeLong();
  part.SerializeWithCachedSizesToArray(
      fabric_.add(to, {wire::RecordKind::flooding, customer, term}, size).data());
}

void CounterKeeper::tell_leader(proto::KeptCounts counts) {
  proto::FromNode message;
  *message.mutable_answer()->mutable_kept_counts() = std::move(counts);
  to_leader_(message);
}

uint32_t CounterKeeper::copy(Time now, Held& held) {
  Customer& customer = *held.customer;
  const Epoch term = customer.counter_transfer.counted_term().value_or(Epoch{});
  if (std::exchange(held.term, term) != term) {
    held.sender = {};
    held.turns_round = held.shown_round = 0;
  }
  if (term == Epoch{}) return 0;
  collect_counts(customer);
  const auto standby = std::ranges::find(held.standbys, term, &std::pair<Epoch, ownership::Process>::first);
  if (standby == held.standbys.end()) return 0;
  const node::Watch link = fabric_.watch(standby->second);
  return held.sender.send_round(now, customer.counters, customer.counter_transfer.terms(),
                                [&](const proto::CountsCopy& part) { send(*link, customer.id, term, part); });
}

void CounterKeeper::on_record(Time now, const node::Bundle& bundle, const wire::Record& record) {
  const auto found = held_.find(record.header.customer);
  if (found == held_.end() || bundle.expired ||
      !received_.ParseFromArray(record.payload.data(), static_cast<int>(record.payload.size())))
    return;
  Held& held = found->second;
  const Epoch term = record.header.epoch;
  if (received_.is_acknowledgement()) {
    if (term == held.term && held.sender.on_acknowledgement(now, received_.round())) copy(now, held);
  } else if (held.customer->counter_transfer.copy().on_part(now, term, received_)) {
    proto::CountsCopy acknowledgement;
    acknowledgement.set_round(received_.round());
    acknowledgement.set_is_acknowledgement(true);
    send(*bundle.from, found->first, term, acknowledgement);
  }
}

bool CounterKeeper::take_reading(Time now, CustomerId id, proto::Counts& counts, Reading& reading) {
  const auto found = held_.find(id);
  if (found == held_.end() || !found->second.customer->counter_transfer.is_readable()) return false;
  const uint32_t round = copy(now, found->second);
  reading.awaited.push_back({id, found->second.term, round});
  counts = found->second.customer->counter_transfer.counts();
  return true;
}

void CounterKeeper::scrape(Time now, const proto::ScrapeCounters& request,
                           const std::set<CustomerId>& customers) {
  Reading reading{.until = now + kBoundFor, .leader_stores_unkept = request.stores_unkept()};
  reading.message = node::counter_page(request, customers, [&](CustomerId id, auto& entry) -> size_t {
    return take_reading(now, id, *entry.mutable_counts(), reading) ? entry.counts().circuits().size() : 0;
  });
  if (!answer(now, reading)) readings_.push_back(std::move(reading));
}

void CounterKeeper::read(Time now, const proto::Query& query) {
  Reading reading{.until = now + kBoundFor, .leader_stores_unkept = query.stores_unkept()};
  reading.message.mutable_answer()->set_id(query.id());
  if (proto::Counts counts; take_reading(now, CustomerId{query.customer()}, counts, reading))
    reading.message.mutable_answer()->set_counts(counts.SerializeAsString());
  if (!answer(now, reading)) readings_.push_back(std::move(reading));
}

// False if it must wait.
bool CounterKeeper::answer(Time now, Reading& reading) {
  std::set<uint32_t> left_out;
  for (const auto& [id, term, round] : reading.awaited) {
    const auto found = held_.find(id);
    const Customer* customer = found != held_.end() ? found->second.customer : nullptr;
    if (customer == nullptr || !customer->counter_transfer.is_readable()) {
      left_out.insert(raw(id));
    } else if (customer->counter_transfer.counted_term() ==
               term) {  // a later term is bound by no copy of this
      const bool is_owner_heard =
          customer->steering == ownership::Steering::Kind::open &&
          fabric_.liveness(customer->target.link->incarnation()) < ownership::Liveness::down;
      const CopySender& sender = found->second.sender;
      if (sender.may_show(now, round, is_owner_heard) &&
          (reading.leader_stores_unkept || !sender.is_unkept(round)))
        continue;
      // To wait once the standby's lease is over would hold up every page of a scrape.
      if (now < reading.until && !sender.may_show(now, round, /*is_owner_heard=*/true)) return false;
      left_out.insert(raw(id));
    }
  }
  proto::Answer& answer = *reading.message.mutable_answer();
  for (const auto& [id, term, round] : reading.awaited) {
    if (left_out.contains(raw(id))) continue;
    Held& held = held_.at(id);
    if (term == held.term) held.shown_round = std::max(held.shown_round, round);
    // Otherwise the leader forgets what it has stored.
    if (held.sender.is_unkept(held.shown_round)) answer.add_unkept(raw(id));
  }
  if (proto::CounterPageOutline page; !left_out.empty() && answer.has_counter_page()) {
    page.ParseFromString(answer.counter_page());
    auto& entries = *page.mutable_customers();
    const auto is_left_out = [&](const auto& entry) { return left_out.contains(entry.id()); };
    entries.erase(std::remove_if(entries.begin(), entries.end(), is_left_out), entries.end());
    answer.set_counter_page(page.SerializeAsString());
  } else if (!left_out.empty()) {
    answer.clear_counts();
  }
  to_leader_(reading.message);
  return true;
}

void CounterKeeper::take_turn(Time now, Held& held, uint64_t unix_ms, bool has_leader) {
  Customer& customer = *held.customer;
  CounterTransfer& transfer = customer.counter_transfer;
  customer.counters.forget_removed(unix_ms);
  const bool was_kept = held.sender.is_acknowledged(held.turns_round);
  held.turns_round = copy(now, held);
  // While this gate lacks earlier counts, the leader must keep its copy of those.
  if (!has_leader || !transfer.is_readable() || (held.turns_round != 0 && was_kept)) return;
  // Whatever is shown from now on passes that leader.
  proto::Counts counts = transfer.counts();
  counts.set_is_binding(true);
  tell_leader(kept(customer.id, counts));
}

Time CounterKeeper::poll(Time now, uint64_t unix_ms, bool has_leader) {
  if (now >= turn_at_) {
    // Turns that a slow round has missed are made up for.
    turn_at_ = std::max(turn_at_, now - kCopyInterval) + kCopyInterval / kTurns;
    turn_ = (turn_ + 1) % kTurns;
    for (auto& [id, held] : held_) {
      CounterTransfer& transfer = held.customer->counter_transfer;
      const std::optional<Epoch> term = transfer.counted_term();
      if (raw(id) % kTurns == turn_) {
        take_turn(now, held, unix_ms, has_leader);
      } else if (term && *term != held.term) {
        copy(now, held);
      }
      const KeptCopy& other = transfer.copy();
      if (!term && !other.empty() && now > other.came_at() + kCopyInterval * 3 / 2 &&
          std::exchange(held.passed_on, other.came_at()) != other.came_at())
        tell_leader(kept(id, other.counts(now)));
    }
  }
  readings_.remove_if([&](Reading& reading) { return answer(now, reading); });
  for (; !deleted_.empty() && now >= deleted_.front().until; deleted_.pop_front())
    deleted_told_ -= deleted_told_ > 0 ? 1 : 0;
  for (; deleted_told_ < deleted_.size(); ++deleted_told_) tell_leader(deleted_[deleted_told_].counts);
  return held_.empty() && deleted_.empty() ? kNever : turn_at_;
}

}  // namespace perch::io
