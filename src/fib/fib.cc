#include "fib/fib.h"

#include <atomic>

#include <unistd.h>

#include "base/check.h"
#include "fib/table.h"
#include "fib/vrf.h"

namespace perch::fib {
namespace {

constexpr size_t kEntriesInSlice = 1024;
constexpr size_t kEntriesInSpareSlice = 256;  // about 0.1 ms, for which packets that come meanwhile wait
constexpr size_t kWorthTrimming = 1 << 20;

}  // namespace

size_t Fib::user_space_bytes() {
  constexpr size_t kMostForRefs = size_t{3} << 30;
  const auto machine = static_cast<size_t>(sysconf(_SC_PHYS_PAGES) / 4 * sysconf(_SC_PAGESIZE));
  return std::min(machine, kMostForRefs);
}

Fib::Fib() : arena_(user_space_bytes()) { add_circuit_cache(); }

Fib::Fib(MutableBytes block, uint32_t lanes, std::function<void(Endpoint)> on_switch, MutableBytes overflow)
    : arena_(block, lanes), overflow_(arena_, overflow), on_switch_(std::move(on_switch)) {
  add_circuit_cache();
}

// The block is still all zeros.
void Fib::add_circuit_cache() {
  constexpr size_t kMostSlots = 1 << 18;
  const size_t slots = std::min(std::bit_floor(arena_.size() / 1024), kMostSlots);
  arena_.at<Root>(0).circuit_cache = arena_.allocate(slots * sizeof(Ref));
  arena_.at<Root>(0).circuit_cache_mask = slots - 1;
}

Fib::~Fib() { PERCH_CHECK(vrfs_.empty()); }

Grantor Fib::add_grantor() {
  if (free_grantors_.empty()) return last_grantor_ + 1U < kMaxGrantors ? Grantor{++last_grantor_} : Grantor{};
  const Grantor grantor = free_grantors_.back();
  free_grantors_.pop_back();
  return grantor;
}

void Fib::remove_grantor(Grantor grantor) {
  renew(grantor, Time{});
  if (grantor != Grantor{}) free_grantors_.push_back(grantor);
}

void Fib::renew(Grantor grantor, Time until) {
  if (grantor == Grantor{}) return;
  Nanos& slot = arena_.at<Nanos>(kLeasesAt + raw(grantor) * sizeof(Nanos));
  const Nanos before = slot;
  publish(slot, until.time_since_epoch().count());
  if (slot < before) arena_.wait_for_lanes();
}

void Fib::extend(Grantor grantor, Time until) {
  if (grantor == Grantor{}) return;
  const std::atomic_ref slot(arena_.at<Nanos>(kLeasesAt + raw(grantor) * sizeof(Nanos)));
  const Nanos wanted = until.time_since_epoch().count();
  for (Nanos before = slot; before < wanted && !slot.compare_exchange_weak(before, wanted);) continue;
}

uint64_t Fib::shed_packets() const {
  uint64_t shed = 0;
  for (uint32_t lane = 0; lane < arena_.lanes(); ++lane)
    shed += once(arena_.at<Lane>(kLanesAt + lane * sizeof(Lane)).shed);
  return shed;
}

void Fib::set_switch_mtus(const wire::SwitchMtus& mtus) {
  mtus_ = mtus;
  for (const auto& [record, vrf] : vrfs_) vrf->refresh();
}

// Sweeps go first, as packets still go by what they remove.
bool Fib::poll(bool has_time_to_spare) {
  size_t budget = kEntriesInSlice;
  while (budget > 0 && !sweeping_.empty()) {
    Table* table = vrfs_.at(*sweeping_.begin())->table_.get();
    if (table != nullptr) table->sweep(budget);
    if (table == nullptr || !table->is_sweeping()) sweeping_.erase(sweeping_.begin());
  }
  // A table may take as much as it leaves free. So none meets its limit until the arena is half full.
  const bool is_room_short = arena_.used() > arena_.size() / 3 || overflow_.used() != 0;
  if (!is_room_short && !has_time_to_spare) return !sweeping_.empty();
  if (!is_room_short) budget = std::min(budget, kEntriesInSpareSlice);
  while (budget > 0 && !discarded_.empty()) {
    Table& table = *discarded_.front();
    table.sweep(budget);
    if (table.is_sweeping()) continue;
    PERCH_CHECK(table.bytes() == 0);
    discarded_.pop_front();
  }
  if (discarded_.empty() && untrimmed_bytes_ >= kWorthTrimming) {
    untrimmed_bytes_ = 0;
    arena_.trim();
    overflow_.trim();
  }
  return !sweeping_.empty() || !discarded_.empty();
}

// The circuits of one lane lie side by side, so no two lanes write the same cache line.
Ref Fib::add_traffic() {
  if (free_traffic_.empty()) {
    const Ref chunk = shared_.allocate(size_t{arena_.lanes()} * kLaneStride);
    for (Ref end = chunk + kLaneStride; end != chunk; end -= sizeof(Traffic))
      free_traffic_.push_back(end - sizeof(Traffic));
  }
  const Ref traffic = free_traffic_.back();
  free_traffic_.pop_back();
  for (uint32_t lane = 0; lane < arena_.lanes(); ++lane)
    arena_.at<Traffic>(traffic + lane * kLaneStride) = {};
  return traffic;
}

void Fib::discard(std::unique_ptr<Table> table) {
  if (table == nullptr) return;
  untrimmed_bytes_ += table->bytes();
  table->begin_freeing();
  discarded_.push_back(std::move(table));
}

}  // namespace perch::fib
