#include "controller/catalog/last_counts.h"

#include "node/counts.h"

namespace perch::controller {
namespace {

proto::Counts parsed(const std::string& serialized) {
  proto::Counts counts;
  return counts.ParseFromString(serialized) ? counts : proto::Counts();
}

void merge(LastCountsRecord& record, const proto::Counts& counts) {
  if (counts.last_term() == 0) return;
  std::string& kept = counts.has_lacks_term() ? record.parts[counts.first_term()] : record.whole;
  proto::Counts highest = kept.empty() ? counts : parsed(kept);
  const uint32_t last_term = std::max(highest.last_term(), counts.last_term());
  node::raise(highest, counts);
  highest.set_last_term(last_term);
  highest.set_gap_ms(std::max(highest.gap_ms(), counts.gap_ms()));
  kept = highest.SerializeAsString();
  record.covers_all_shown |= counts.is_binding() && !counts.has_lacks_term();
}

// Null if it may not be shown.
std::shared_ptr<const DeletedCustomer> total_of(const std::string& name, const LastCountsRecord& record) {
  if (!record.covers_all_shown) return nullptr;
  proto::Counts total = parsed(record.whole);
  for (const auto& [first_term, serialized] : record.parts) {
    if (first_term <= total.last_term()) continue;
    const proto::Counts part = parsed(serialized);
    node::add(total, part);
    total.set_last_term(part.last_term());
  }
  return std::make_shared<DeletedCustomer>(
      DeletedCustomer{name, record.deleted_at_ms, total.SerializeAsString()});
}

}  // namespace

LastCounts::LastCounts(Cell& cell, Vacated& vacated, const Stored& stored,
                       std::function<int64_t()> wall_clock_ms)
    : cell_(cell), vacated_(vacated), wall_clock_ms_(std::move(wall_clock_ms)) {
  for (const auto& [id, record] : stored.vacated) {
    if (record.last_counts.empty()) continue;
    entries_[id] = {record.customer, record.last_counts, total_of(record.customer, record.last_counts)};
    by_time_[record.last_counts.deleted_at_ms] = id;
  }
}

LastCounts::Entry& LastCounts::find_or_add(CustomerId id, const std::string& name, uint64_t at_ms) {
  if (const auto found = entries_.find(id); found != entries_.end()) return found->second;
  at_ms = std::max<uint64_t>(at_ms, 1);
  while (!by_time_.try_emplace(at_ms, id).second) ++at_ms;
  return entries_[id] = {name, {at_ms}};
}

void LastCounts::set_aside(CustomerId id, CustomerId spare, Revision revision) {
  const Entry& entry = entries_[spare] = std::move(entries_.extract(id).mapped());
  by_time_[entry.record.deleted_at_ms] = spare;
  vacated_.keep_counts(spare, entry.name, revision, entry.record);
}

// Every reading passes the leader, and the deletion commits only if it still leads.
void LastCounts::on_deletion(const Customer& customer) {
  if (customer.is_border() || !customer.record.term) return;
  const uint64_t after_latest = by_time_.empty() ? 0 : by_time_.rbegin()->first + 1;
  LastCountsRecord& record =
      find_or_add(customer.id, customer.name(), std::max<uint64_t>(wall_clock_ms_(), after_latest)).record;
  merge(record, parsed(customer.copy_of_counts.second));
  if (customer.last_read_counts) merge(record, parsed(*customer.last_read_counts));
  record.covers_all_shown |= customer.last_read_counts.has_value();
  store(customer.id);
}

void LastCounts::on_report(const proto::KeptCounts& kept) {
  const CustomerId id{kept.customer()};
  if (has_expired(kept.deletion().at_ms())) return;
  LastCountsRecord& record = find_or_add(id, kept.deletion().name(), kept.deletion().at_ms()).record;
  merge(record, parsed(kept.counts()));
  store(id);
}

void LastCounts::store(CustomerId id) {
  const Entry& entry = entries_.at(id);
  vacated_.store(id, entry.record);
  cell_.ledger.then([this, id, total = total_of(entry.name, entry.record)](Outcome outcome) {
    if (outcome == Outcome::committed && entries_.contains(id)) entries_.at(id).shown = total;
  });
}

bool LastCounts::has_expired(uint64_t at_ms) const {
  return std::cmp_greater_equal(wall_clock_ms_(), at_ms + node::kLastCountsShownFor / 1ms);
}

void LastCounts::tick() {
  while (!by_time_.empty() && has_expired(by_time_.begin()->first)) {
    const CustomerId id = by_time_.extract(by_time_.begin()).mapped();
    entries_.erase(id);
    vacated_.store(id, {});
  }
}

std::vector<std::shared_ptr<const DeletedCustomer>> LastCounts::shown() const {
  std::vector<std::shared_ptr<const DeletedCustomer>> all;
  for (const auto& [at_ms, id] : by_time_) {
    if (const auto& total = entries_.at(id).shown) all.push_back(total);
  }
  return all;
}

}  // namespace perch::controller
