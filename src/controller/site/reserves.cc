#include "controller/site/reserves.h"

#include "base/random.h"
#include "controller/site/dispatch.h"

namespace perch::controller {
namespace {

// After a reserve has been withdrawn, or has not come about.
constexpr Duration kRest = 90s;

bool can_spare_time(const Node& node) { return !node.short_of_cpu && !node.overloaded; }

// Otherwise the table at the gate outlives the hosts, and a reserve would add nothing.
bool is_forwarded_on_hosts(const Cell& cell, const Customer& customer) {
  const proto::GateReport* report = customer.gate_report(customer.running()->gate);
  return (cell.committed.site && cell.committed.site->forwarding == config::Forwarding::host) ||
         (report != nullptr && report->table() == proto::GateReport::TABLE_NO_ROOM);
}

// A reserve is copied from the shadow, which only a host of the owner's build can be a source for.
bool has_build_of_both_hosts(const Node& host, const Customer& customer, const Fleet& fleet) {
  bool has_it = true;
  customer.running()->for_each_host([&](const Process& member) {
    has_it &= fleet.running(member) == nullptr || fleet.share_a_build(host.process(), member);
  });
  return has_it;
}

bool can_hold_reserve(const Node& host, const Customer& customer, const Fleet& fleet) {
  return has_build_of_both_hosts(host, customer, fleet) && host.record.role == Role::host &&
         host.in_service() && can_spare_time(host) && !fleet.gone(host.process()) &&
         !host.customers.contains(customer.id) && host.speaks(fleet.site_format().format) &&
         host.usage.memory + customer.footprint() < static_cast<int64_t>(host.record.memory_bytes / 3);
}

// Not one that has just failed; then by racks; then the same for all of one owner's, so that they
// share a stream. Nothing that a host says of itself may draw copies to it, as they hold passwords.
const Node* choose_holder(const Customer& customer, const Node& owner, const Node& shadow, const Fleet& fleet,
                          bool has_failed) {
  const auto rank = [&](const Node& host) {
    const std::hash<std::string> hash;
    return std::tuple(
        !(has_failed && host.process() == customer.reserve.holder),
        !fleet.share_a_failure_domain(host, owner) && !fleet.share_a_failure_domain(host, shadow),
        mix(hash(host.name()) + mix(hash(owner.name()))));
  };
  const Node* best = nullptr;
  for (const auto& [name, host] : fleet.nodes()) {
    if (can_hold_reserve(host, customer, fleet) && (!best || rank(host) > rank(*best))) best = &host;
  }
  return best;
}

void tell(Cell& cell, const Customer& customer, const std::optional<Process>& former_holder) {
  const std::optional<Process>& holder = customer.reserve.holder;
  proto::FromController message;
  proto::Reserve& order = *message.mutable_reserve();
  order.set_customer(raw(customer.id));
  order.set_epoch(raw(customer.active));
  to_proto(*customer.serving(), *order.mutable_owner());
  if (customer.standing_shadow()) to_proto(*customer.standing_shadow(), *order.mutable_shadow());
  if (holder) to_proto(*holder, *order.mutable_holder());
  for (const Process* host : {customer.serving(), customer.standing_shadow(), holder ? &*holder : nullptr,
                              former_holder && former_holder != holder ? &*former_holder : nullptr}) {
    if (const Node* node = host ? cell.fleet.running(*host) : nullptr) send(cell, node->stream, message);
  }
}

}  // namespace

const Node* reserve_holder(const Customer& customer, const Fleet& fleet) {
  const Members* running = customer.running();
  const Node* owner = running ? fleet.find(running->owner.node) : nullptr;
  const Node* shadow = running && running->shadow ? fleet.find(running->shadow->node) : nullptr;
  const Node* holder = nullptr;
  if (customer.reserve.holder) {
    holder = fleet.running(*customer.reserve.holder);
  } else if (owner && shadow) {
    holder = choose_holder(customer, *owner, *shadow, fleet, /*has_failed=*/false);
  }
  return holder && holder->has_reserve_of(customer.id) ? holder : nullptr;
}

bool lacks_reserve(const Cell& cell, const Customer& customer) {
  return !customer.is_border() && is_forwarded_on_hosts(cell, customer) &&
         (customer.reserve.holder ? customer.reserve.epoch != customer.active
                                  : cell.now() >= customer.reserve.rests_until);
}

void dispatch_reserve(Cell& cell, Customer& customer) {
  // While a customer is in trouble, its reserve may turn out to be its last copy.
  if (customer.stuck_since || customer.is_border() || !customer.serving() || cell.era.is_gathering) return;
  Reserve& reserve = customer.reserve;
  const Node* owner = cell.fleet.running(*customer.serving());
  const Node* held_by = reserve.holder ? cell.fleet.running(*reserve.holder) : nullptr;
  if (!owner) return;
  const bool is_wanted =
      is_forwarded_on_hosts(cell, customer) && customer.strikes() == 0 && can_spare_time(*owner);
  if (reserve.holder && (!is_wanted || (held_by && !can_spare_time(*held_by)))) {
    const Reserve former = std::exchange(reserve, {.rests_until = cell.now() + kRest});
    return tell(cell, customer, former.holder);
  }

  const bool is_sound =
      held_by && reserve.epoch == customer.active && can_hold_reserve(*held_by, customer, cell.fleet);
  const bool rests = cell.now() < reserve.rests_until;
  if (is_sound ? rests || held_by->has_reserve_of(customer.id) : rests && !reserve.holder) return;
  // Copies for moves and repairs come first.
  if (!is_wanted || !cell.moving.empty() || !cell.recovering.empty() ||
      !has_shadow_in_step(customer, cell.fleet))
    return;

  const Node* best = choose_holder(customer, *owner, *cell.fleet.running(*customer.standing_shadow()),
                                   cell.fleet, /*has_failed=*/is_sound);
  if (!best && !reserve.holder) return;
  const Reserve former = std::exchange(reserve, {});
  if (best) reserve = {best->process(), customer.active, cell.now() + kRest};
  tell(cell, customer, former.holder);
}

}  // namespace perch::controller
