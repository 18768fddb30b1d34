#include "controller/api/untested.h"

#include <fmt/ranges.h>

namespace perch::controller {
namespace {

constexpr size_t kMostCustomersShown = 20;

// One entry for all, or none. A switch that has never answered is a problem already.
Json unfollowed_moves(const LeaderState& leader, const WellCustomers& well, const Node* drained) {
  std::set<Ipv4Address> switches;
  std::vector<std::string> customers;
  for (const auto& [name, id] : well.others()) {
    const Customer& customer = leader.cell.customers.at(id);
    const Process* gate = customer.seated(Seat::gate);
    const proto::GateReport* report = gate != nullptr ? customer.gate_report(*gate) : nullptr;
    if (report == nullptr || (drained != nullptr && gate->node == drained->name())) continue;
    for (const uint32_t address : report->untested_switches()) {
      if (!leader.paths.has_answered({address})) continue;
      switches.insert({address});
      if (customers.empty() || customers.back() != name) customers.push_back(name);
    }
  }
  if (customers.empty()) return Json::array();
  const size_t count = customers.size();
  customers.resize(std::min(count, kMostCustomersShown));
  const std::string message = fmt::format(
      "{} {} sent nothing through {} since a move of the gate; the router is off, or the switch still points "
      "at "
      "the old gate",
      count, count == 1 ? "customer has" : "customers have", leader.cell.switches.names_of(switches));
  return Json::array({{{"kind", "move"}, {"message", message}, {"customers", customers}, {"count", count}}});
}

}  // namespace

void add_untested(const LeaderState& leader, const WellCustomers& well, Json& status) {
  Json untested = unfollowed_moves(leader, well, nullptr);
  std::vector<std::string> lists;
  for (const auto& [address, vnis] : leader.paths.flood_lists().untested())
    lists.push_back(fmt::format("{} (VNI {})", leader.cell.switches.name_of(address), fmt::join(vnis, ", ")));
  if (!lists.empty()) {
    const std::string message = fmt::format(
        "no I/O node gets the replies that {} should flood; its flood list is empty, or it floods no unknown "
        "unicast and its routers will not reply by broadcast",
        list_some(std::move(lists)));
    untested.push_back(
        {{"kind", "flood_list"}, {"message", message}, {"customers", Json::array()}, {"count", 0}});
  }
  if (!untested.empty()) status["untested"] = std::move(untested);
}

Json untested_switches_view(const LeaderState& leader, const Node& drained) {
  if (drained.record.role != Role::io) return Json::array();
  return unfollowed_moves(leader, WellCustomers(leader.cell), &drained);
}

}  // namespace perch::controller
