#include "base/archive.h"
#include "config/text.h"
#include "controller/api/border_views.h"
#include "controller/api/handlers.h"
#include "controller/api/search.h"
#include "controller/api/views.h"
#include "controller/planning/moves.h"
#include "controller/site/usage.h"

namespace perch::controller {
namespace {

bool is_troubled(const Customer& customer, const Cell& cell) {
  const proto::ReplicaReport* report = customer.owner_report();
  return !is_protected(customer, cell.fleet, cell.now()) || !report || report->recovering() ||
         report->established() < report->sessions() || is_disabled(customer.config());
}

Result<Process, Response> move_target(Cell& cell, const Customer& customer, const std::string& to) {
  if (to.empty()) {
    const auto chosen = choose_or_swap(customer, cell.fleet);
    if (!chosen) return conflict(chosen.error().message);
    return *chosen;
  }
  const Node* node = cell.fleet.find(to);
  if (!node) return no_such_node(to);
  const bool is_there = node->process() == customer.running()->gate || node->process() == *customer.serving();
  if (const auto fit = check_named(customer, *node, cell.fleet); !fit && !is_there)
    return conflict(fit.error().message);
  return node->process();
}

}  // namespace

Response no_such_customer(const Cell& cell, const std::string& name) {
  return awaits_restore(cell) ? config_is_lost() : not_found("there is no customer " + name);
}

Answer list_customers(const Call& call) {
  const Cell& cell = call.cell();
  const Node* node = cell.fleet.find(call.argument("node"));
  if (!node && !call.argument("node").empty()) return no_such_node(call.argument("node"));
  const auto limit =
      call.argument("limit").empty() ? UINT32_MAX : config::parse_number(call.argument("limit"), UINT32_MAX);
  if (!limit || *limit == 0) return invalid({"limit", "must be a number above zero"});
  const Search search(call.argument("search"));
  const std::string after = call.argument("after");
  const bool only_troubled = call.flag("troubled");

  std::vector<Deferred> views;
  size_t total = 0;
  bool more = false;
  for (const auto& [name, id] : cell.ids) {
    const Customer& customer = cell.customers.at(id);
    if ((node && !node->customers.contains(id)) || !search.matches(customer.config())) continue;
    if (only_troubled && !is_troubled(customer, cell)) continue;
    ++total;
    if (name <= after) continue;
    more = views.size() == *limit;
    if (!more) views.push_back(customer_view(cell, customer, false));
  }
  Json deleting = Json::array();
  for (const Vacated::Deletion& each : call.leader.catalog.vacated().deletions_not_in_effect())
    deleting.push_back({{"name", each.customer}, {"revision", raw(each.revision)}, {"nodes", each.nodes}});
  return deferred(
      [views = std::move(views), deleting = std::move(deleting), borders = borders_view(cell), total, more] {
        Json page{{"customers", Json::array()}, {"total", total}};
        if (!borders.empty()) page["borders"] = borders;
        if (!deleting.empty()) page["deleting"] = deleting;
        for (const Deferred& view : views) page["customers"].push_back(view());
        if (more) page["next"] = page["customers"].back()["name"];
        return page;
      });
}

Answer list_placements(const Call& call) {
  return call.leader.placements.since(call.cell(), call.argument("since"));
}

Answer get_customer(const Call& call) {
  const Customer* customer = call.cell().find(call.names[0]);
  if (!customer) return no_such_customer(call.cell(), call.names[0]);
  const bool with_config = call.argument("config") != "false";
  if (with_config)
    call.leader.rate_limits.charge(call.cell().now(), call.request.caller, save(customer->config()).size());
  return deferred(customer_view(call.cell(), *customer, with_config, call.request.caller.access));
}

Answer pardon_customer(const Call& call) {
  Customer* customer = call.cell().find(call.names[0]);
  if (!customer) return no_such_customer(call.cell(), call.names[0]);
  call.leader.quarantine.pardon(*customer);
  return ok({{"customer", customer->name()}});
}

Answer move_customer(const Call& call) {
  Cell& cell = call.cell();
  const auto body = object_in(call.request, {"to"});
  if (!body) return body.error();
  const Json to = body->value("to", Json());
  if (!to.is_string() && !to.is_null()) return invalid({"to", "must be the name of a node"});
  Customer* customer = cell.find(call.names[0]);
  if (!customer) return no_such_customer(call.cell(), call.names[0]);
  if (!customer->serving() || !is_served(*customer, cell.fleet)) {
    return call.waited < 1s ? Answer()
                            : conflict(customer->name() + " is not being served, so it cannot move");
  }

  // There is room for one request, which may replace another only for the same seat.
  const Node* asked = cell.fleet.find(to.is_string() ? to.get<std::string>() : "");
  const Node* pending = cell.fleet.find(customer->record.move_to);
  if (pending && pending->record.role != (asked ? asked->record.role : Role::host)) {
    if (call.waited < 1s) return std::nullopt;
    return conflict(fmt::format("{} is still moving to {}; ask again when it is there", customer->name(),
                                pending->name()));
  }

  // Without a name, a repeat is the same request, not another.
  discharge(*customer);
  const auto target =
      move_target(cell, *customer, to.is_string() ? to.get<std::string>() : customer->record.move_to);
  recharge(*customer, cell.fleet);
  if (!target) return target.error();

  const bool is_gate = cell.fleet.find(target->node)->record.role == Role::io;
  customer->record.move_to = target->node;
  customer->record.left_preferred |= !is_gate;
  if (is_gate) customer->record.chosen_gate = target->node;
  cell.save(*customer);
  cell.to_plan.insert(customer->id);
  return ok({{"customer", customer->name()},
             {"from", is_gate ? customer->running()->gate.node : customer->serving()->node},
             {"to", target->node}});
}

}  // namespace perch::controller
