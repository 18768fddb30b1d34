#include "fib/vrf.h"

#include "fib/fast_path.h"
#include "fib/table.h"

namespace perch::fib {

std::unique_ptr<Vrf> Vrf::create(Fib& fib, const config::Router& config) {
  if (!fib.has_room_to_add(sizeof(VrfBlock) + size_t{fib.arena_.lanes()} * kLaneStride)) return nullptr;
  std::unique_ptr<Vrf> vrf(new Vrf(fib, config.id));
  if (!vrf->configure(config)) vrf.reset();
  return vrf;
}

Vrf::Vrf(Fib& fib, CustomerId customer)
    : fib_(fib),
      circuits_(fib, customer),
      record_(fib.arena_.at<VrfRecord>(circuits_.vrf())),
      bfd_(fib.arena_, record_.bfd_sessions) {
  fib_.vrfs_[circuits_.vrf()] = this;
}

Vrf::~Vrf() {
  clear();
  fib_.vrfs_.erase(circuits_.vrf());
  fib_.sweeping_.erase(circuits_.vrf());
}

bool Vrf::configure(const config::Router& config) {
  fib_.route_cache_.stop(circuits_.vrf());  // as its MAC address may change
  if (!circuits_.configure(config)) {
    clear();
    return false;
  }
  refresh();
  fib_.arena_.wait_for_lanes();
  circuits_.free_removed();
  publish_stages();
  return true;
}

// `is_limited` applies the dynamic threshold of a shared-buffer switch, so the largest tables are the first
// to overflow, and the first to be refused. Circuits cannot overflow, so tables leave them a part of the
// block.
bool Vrf::make_room(size_t size, bool is_limited) {
  Arena& overflow = fib_.overflow_;
  if (!has_overflowed_ || (is_returning_ && next_table_)) {
    const size_t for_circuits = overflow.size() != 0 && is_limited ? fib_.arena_.size() / 16 : 0;
    if ((!is_limited || bytes() < fib_.arena_.unused()) && fib_.has_room_to_add(size + for_circuits))
      return true;
    if (overflow.size() == 0) return false;
    has_overflowed_ = true;
    is_returning_ = false;
    publish_stages();
    for (Table* table : {table_.get(), next_table_.get()}) {
      if (table != nullptr) table->overflow_into(overflow);
    }
  }
  return (!is_limited || bytes() < overflow.unused()) && overflow.has_room(size + overflow.size() / 16);
}

// It needs twice its size. The rest keeps a table that changes from going to and fro.
bool Vrf::would_fit_block() const { return 3 * bytes() + fib_.arena_.size() / 4 < fib_.arena_.unused(); }

bool Vrf::is_misplaced() const {
  return has_overflowed_ && table_ && !next_table_ &&
         (table_->overflow_bytes() != table_->bytes() || would_fit_block());
}

void Vrf::refresh() {
  for (Table* table : {table_.get(), next_table_.get()}) {
    if (table == nullptr) continue;
    if (!make_room(table->max_refresh_bytes(), /*is_limited=*/false)) return clear();
    table->refresh();
  }
}

void Vrf::begin_table() {
  fib_.discard(std::move(next_table_));
  if (!make_room(Table::kMaxEntryBytes, /*is_limited=*/false)) return clear();  // so apply() will fail
  next_table_ = std::make_unique<Table>(fib_.arena_, fib_.route_cache_, circuits_);
  is_returning_ =
      has_overflowed_ && table_ && would_fit_block() && fib_.has_room_to_add(Table::kMaxEntryBytes);
  if (has_overflowed_ && !is_returning_) next_table_->overflow_into(fib_.overflow_);
  next_table_->refresh();
}

void Vrf::commit_table() {
  if (!next_table_) return;
  fib_.route_cache_.stop(circuits_.vrf());
  next_table_->install(record_.table, table_.get());
  fib_.discard(std::exchange(table_, std::move(next_table_)));
  if (is_returning_) has_overflowed_ = false;
  publish_stages();
}

void Vrf::begin_overlay() {
  fib_.discard(std::move(next_table_));
  if (table_) return table_->begin_overlay();
  begin_table();
  commit_table();
}

void Vrf::sweep() {
  if (!table_) return;
  table_->begin_sweep();
  fib_.sweeping_.insert(circuits_.vrf());
}

void Vrf::remove_last_routes(Forbidden forbidden) {
  if (!table_) return;
  table_->remove_last_routes(std::move(forbidden));
  fib_.sweeping_.insert(circuits_.vrf());
}

void Vrf::disable_next_hop(Vni circuit, const IpAddress& address) {
  if (!table_) return;
  table_->disable_next_hop({NextHop::Kind::neighbour, address, circuit});
  fib_.sweeping_.insert(circuits_.vrf());
}

Result<> Vrf::apply(Time now, const Update& update) {
  Table* table = next_table_ ? next_table_.get() : table_.get();
  if (table == nullptr) return fail("the gate has no table to update");
  if (update.awaited) fib_.sweeping_.insert(circuits_.vrf());  // for the routes that need wait no longer
  Result<> applied =
      table->apply(now, update, [this] { return make_room(Table::kMaxEntryBytes, /*is_limited=*/true); });
  publish_stages();
  return applied;
}

void Vrf::clear() {
  fib_.discard(std::move(next_table_));
  std::unique_ptr<Table> table = std::move(table_);
  publish_stages();
  if (table) table->uninstall();
  fib_.discard(std::move(table));
}

void Vrf::set_usable(bool is_usable) {
  is_usable_ = is_usable;
  publish_stages();
}

void Vrf::allow_kernel(bool is_allowed) {
  allows_kernel_ = is_allowed;
  takeover_began_at_.reset();
  publish_stages();
}

Takeover& Vrf::takeover() { return fib_.arena_.at<VrfBlock>(circuits_.vrf()).takeover; }

// What was passed up before has no date, so every flow waits until this moment is covered.
void Vrf::begin_takeover(absl::FunctionRef<Time()> now) {
  publish(takeover().sent_until, 0);
  for (Nanos& passed_at : takeover().passed_at) publish(passed_at, 1);
  allows_kernel_ = true;
  takeover_began_at_ = kNever;
  publish_stages();
  takeover_began_at_ = now();
}

void Vrf::note_sent(Time passed_until) {
  if (!takeover_began_at_ || passed_until < *takeover_began_at_) return;
  const Nanos until = passed_until.time_since_epoch().count();
  publish(takeover().sent_until, until);
  const auto is_over = [&] {
    return std::ranges::all_of(takeover().passed_at, [&](const Nanos& at) { return once(at) <= until; });
  };
  if (!is_over()) return;
  fib_.arena_.wait_for_lanes();  // which may be passing a packet up by the time before
  if (is_over()) allow_kernel(true);
}

void Vrf::publish_stages() {
  const uint32_t before = record_.stages;
  const uint32_t allowed = 1U << raw(Stage::user_space) |
                           uint32_t{allows_kernel_ && !has_overflowed_} << raw(Stage::kernel) |
                           (is_taking_over() ? Takeover::kInStages : 0);
  const uint32_t stages = is_usable_ && table_ ? allowed : 0;
  if (stages != before) publish(record_.stages, stages);
  if ((before & ~stages) != 0) fib_.arena_.wait_for_lanes();
  RouteCacheWriter& cache = fib_.route_cache_;
  (stages >> raw(Stage::kernel) & 1) != 0 ? cache.start(circuits_.vrf(), routes())
                                          : cache.stop(circuits_.vrf());
}

// A lane that sees a part of the change sees the earlier of the two deadlines.
void Vrf::set_lease(const Lease& lease) {
  if (lease == lease_) return;
  publish(record_.deadline, std::min(lease.deadline, lease_.deadline).time_since_epoch().count());
  for (size_t i = 0; i < kMaxGrants; ++i)
    publish(record_.grants[i], uint32_t{raw(lease.grants[i].first)} << 16 | raw(lease.grants[i].second));
  fib_.arena_.wait_for_lanes();
  publish(record_.deadline, lease.deadline.time_since_epoch().count());
  lease_ = lease;
}

bool Vrf::forwards(Time now) const {
  return may_forward(fib_.memory(), record_, Stage::user_space, now.time_since_epoch().count());
}

bool Vrf::has_lease(Time now) const {
  return fib::has_lease(fib_.memory(), record_, now.time_since_epoch().count());
}

std::vector<Neighbour> Vrf::last_neighbours(const Neighbour& after, size_t limit) const {
  return table_ ? table_->last_neighbours(after, limit) : std::vector<Neighbour>();
}

Lookup Vrf::look_up(Time now, const IpAddress& address, Ipv4Address sender) const {
  Lookup found{address, sender};
  if (!table_) return found;
  const Memory memory = fib_.memory();
  Packet packet{.now = now.time_since_epoch().count(),
                .is_ipv6 = address.family == Family::ipv6,
                .destination = KeyPrefix::of(address).key,
                .tunnel_source = sender.value,
                .vrf = circuits_.vrf()};
  const bool is_from_backbone = sender != Ipv4Address{};
  found.knows_sender = is_from_backbone && !table_->is_removing_pes() && is_known_pe(memory, record_, packet);
  packet.route = longest_match(memory, routes_of(memory, packet), packet.destination, kKeyBits);
  if (packet.route.value == 0) return found;
  Hop hops{memory.at<GroupRecord>(packet.route.value).best};
  if (is_from_backbone && hops.kind() == Hop::backbone) hops = route_from_backbone(memory, packet, hops);
  const KeyPrefix route = KeyPrefix::of(packet.destination, packet.route.length);
  if (table_->is_forbidden(address.family, route, packet.route.value)) return found;
  found.next_hops = to_next_hops(memory, hops);
  if (found.next_hops.empty()) return found;
  found.prefix = Prefix{address, static_cast<uint8_t>(packet.route.length)}.network();
  found.is_last_route = table_->is_last_route(packet.route.value);
  return found;
}

Ipv4Address Vrf::asbr_with(const MacAddress& mac) const {
  return {fib::asbr_with(fib_.memory(), record_.table.asbrs, number_of(mac))};
}

std::optional<Neighbour> Vrf::find_neighbour(Vni circuit, const IpAddress& address) const {
  return table_ ? table_->find_neighbour(circuit, address) : std::nullopt;
}

Update Vrf::read_last_entries(Time now, Bookmark& at) const {
  return table_ ? table_->read_last_entries(now, at) : Update{};
}

size_t Vrf::routes() const { return table_ ? table_->routes() : 0; }

size_t Vrf::bytes() const {
  return circuits_.bytes() + (table_ ? table_->bytes() : 0) + (next_table_ ? next_table_->bytes() : 0);
}

}  // namespace perch::fib
