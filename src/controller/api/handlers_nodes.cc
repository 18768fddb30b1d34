#include "controller/api/handlers.h"
#include "controller/api/views.h"

namespace perch::controller {
namespace {

Result<std::vector<std::string>, Response> names_in(const Json& body, const char* key) {
  const Json list = body.value(key, Json());
  if (!list.is_array() || list.empty() ||
      !std::all_of(list.begin(), list.end(), std::mem_fn(&Json::is_string))) {
    return invalid({key, "must be a list of names"});
  }
  std::vector<std::string> names;
  std::set<std::string> seen;
  for (const Json& each : list) {
    if (seen.insert(each.get<std::string>()).second) names.push_back(each.get<std::string>());
  }
  return names;
}

Response not_a_node(const Call& call, const char* key, const std::string& name) {
  if (std::ranges::count(call.leader.options.controllers, name, &Peer::name) == 0) return no_such_node(name);
  return invalid({key, name + " is a controller, and holds no customers"});
}

// The hosts and I/O nodes under `key`.
Result<std::vector<Node*>, Response> nodes_in(const Call& call, const Json& body, const char* key = "nodes") {
  const auto names = names_in(body, key);
  if (!names) return names.error();
  std::vector<Node*> nodes;
  for (const std::string& name : *names) {
    nodes.push_back(call.cell().fleet.find(name));
    if (!nodes.back()) return not_a_node(call, key, name);
  }
  return nodes;
}

Result<std::vector<Node*>, Response> nodes_in(const Call& call) {
  const auto body = object_in(call.request, {"nodes"});
  return body ? nodes_in(call, *body) : body.error();
}

Json dry_run(const Call& call, const std::vector<Node*>& nodes, DrainMark mark) {
  const DryRun outcome = call.leader.drains.rehearse(nodes, mark);
  Json answer{{"drains", Json::array()}, {"short", Json::array()}, {"unrated", Json::array()}};
  for (size_t i = 0; i < nodes.size(); ++i)
    answer["drains"].push_back(drain_view(call.leader, *nodes[i], outcome.drains[i]));
  for (const Shortage& shortage : outcome.shortages) {
    answer["short"].push_back({{"resource", shortage.resource},
                               {"lost", shortage.lost},
                               {"nodes", shortage.nodes},
                               {"needed", shortage.needed},
                               {"capacity", shortage.capacity},
                               {"message", shortage.message}});
  }
  for (const auto& [name, node] : call.cell().fleet.nodes()) {
    if (node.in_service() && node.capacity_pps == 0 && std::ranges::count(nodes, &node) == 0)
      answer["unrated"].push_back(name);
  }
  return answer;
}

}  // namespace

Response no_such_node(const std::string& name) { return not_found("there is no host or I/O node " + name); }

Answer list_nodes(const Call& call) {
  Json nodes = Json::array();
  for (const Peer& peer : call.leader.options.controllers)
    nodes.push_back(controller_view(call.leader, peer));
  for (const auto& [name, node] : call.cell().fleet.nodes()) nodes.push_back(node_view(call.leader, node));
  return ok({{"nodes", std::move(nodes)}});
}

Answer get_node(const Call& call) {
  if (const Node* node = call.cell().fleet.find(call.names[0])) return ok(node_view(call.leader, *node));
  const std::vector<Peer>& controllers = call.leader.options.controllers;
  const auto peer = std::ranges::find(controllers, call.names[0], &Peer::name);
  return peer == controllers.end() ? no_such_node(call.names[0]) : ok(controller_view(call.leader, *peer));
}

Answer delete_node(const Call& call) {
  Cell& cell = call.cell();
  if (std::ranges::count(call.leader.options.controllers, call.names[0], &Peer::name) != 0)
    return conflict(fmt::format("{} is a controller; see `perch replace-controller`", call.names[0]));
  const Node* node = cell.fleet.find(call.names[0]);
  if (!node) return ok({{"deleted", false}});
  if (!cell.fleet.gone(node->process())) {
    return conflict(fmt::format(
        "{0} may still be running; stop it, or switch it off and run: perch fence {0}", node->name()));
  }
  if (!node->customers.empty()) {
    return conflict(
        fmt::format("{} is still in the terms of {} customers", node->name(), node->customers.size()));
  }
  Fences& fences = call.leader.fences;
  const std::vector<Process> processes = fences.processes_of(node->name());
  const auto has_ended = [&](const Process& process) {
    return cell.fleet.certainly_gone(process) && !cell.era.awaits(process.incarnation);
  };
  for (const Process& process : processes) {
    if (has_ended(process) || !fences.is_awaited(process)) continue;
    return conflict(fmt::format(
        "{0} has not said that it has let its customers go, and a refused connection is no proof; switch it "
        "off and run: perch fence {0}",
        node->name()));
  }
  // Once the node's record is gone, only a fence says so to a later leader.
  for (const Process& process : processes) {
    if (has_ended(process)) fences.fence(process, "the operator");
  }
  cell.ledger.erase(keys::node(node->name()));
  cell.fleet.remove(call.names[0]);
  return ok({{"deleted", true}});
}

Answer drain(const Call& call) {
  const auto body = object_in(call.request, {"nodes", "unprotected", "toward", "next", "for_patch"});
  if (!body) return body.error();
  const Json for_patch = body->value("for_patch", Json(false));
  if (!for_patch.is_boolean()) return invalid({"for_patch", "must be true or false"});
  const Json unprotected = body->value("unprotected", Json(false));
  if (!unprotected.is_boolean()) return invalid({"unprotected", "must be true or false"});
  const auto nodes = nodes_in(call, *body);
  if (!nodes) return nodes.error();

  const auto toward = body->contains("toward") ? nodes_in(call, *body, "toward") : std::vector<Node*>();
  if (!toward) return toward.error();
  const auto next = body->contains("next") ? nodes_in(call, *body, "next") : std::vector<Node*>();
  if (!next) return next.error();

  if (for_patch == true && unprotected == true) return invalid({"unprotected", "is not for a patch"});
  DrainMark mark = unprotected.get<bool>() ? DrainMark::allow_unprotected : DrainMark::keep_protection;
  if (for_patch == true) mark = DrainMark::for_patch;
  Drains& drains = call.leader.drains;
  if (awaits_restore(call.cell())) return config_is_lost();
  if (call.flag("dry_run")) return ok(dry_run(call, *nodes, mark));
  // A patch has had its dry run. Anybody else is told now what the drain will leave short.
  const bool is_news = for_patch == false && !std::ranges::all_of(*nodes, &Node::draining);
  Json answer = is_news ? dry_run(call, *nodes, mark) : Json::object();
  for (Node* node : *toward) node->favoured = true;
  for (Node* node : *next) node->wave = std::max(node->wave, Wave::next);
  for (Node* node : *nodes) {
    if (for_patch == false || node->record.drain == DrainMark::none) drains.mark(*node, mark);
  }
  Json views = Json::array();
  for (const Node* node : *nodes) views.push_back(drain_view(call.leader, *node, drains.progress(*node)));
  answer["drains"] = std::move(views);
  return ok(answer);
}

Answer undrain(const Call& call) {
  const auto body = object_in(call.request, {"nodes", "for_patch"});
  if (!body) return body.error();
  const Json for_patch = body->value("for_patch", Json(false));
  if (!for_patch.is_boolean()) return invalid({"for_patch", "must be true or false"});
  const auto nodes = nodes_in(call, *body);
  if (!nodes) return nodes.error();
  for (const Node* node : *nodes) {
    const Result<> allowed = call.leader.patch.may_undrain(node->name());
    if (for_patch == false && !allowed) return conflict(allowed.error().message);
  }
  for (Node* node : *nodes) {
    call.leader.patch.release(node->name());
    if (for_patch == true) node->favoured = true;
    if (for_patch == false || node->record.drain == DrainMark::for_patch)
      call.leader.drains.mark(*node, DrainMark::none);
  }
  return list_drains(call);
}

Answer refill(const Call& call) {
  const auto nodes = nodes_in(call);
  if (!nodes) return nodes.error();
  for (const Node* node : *nodes) {
    if (node->record.role == Role::io)
      return invalid({"nodes", node->name() + " is an I/O node, and refills by itself"});
    if (node->draining())
      return conflict(fmt::format("{0} is drained; run `perch undrain {0}` first", node->name()));
    if (!call.cell().fleet.up(node->process())) return conflict(node->name() + " is not up");
  }
  Json names = Json::array();
  for (Node* node : *nodes) {
    call.leader.refills.begin(*node);
    names.push_back(node->name());
  }
  return ok({{"refilling", std::move(names)}});
}

Answer list_drains(const Call& call) {
  Json views = Json::array();
  for (const auto& [name, node] : call.cell().fleet.nodes()) {
    if (node.draining()) views.push_back(drain_view(call.leader, node, call.leader.drains.progress(node)));
  }
  return ok({{"drains", std::move(views)}});
}

Answer fence(const Call& call) {
  // A node that has only just stopped still counts as reporting.
  constexpr Duration kWaitForSilence = 1s;

  const auto body = object_in(call.request, {"nodes"});
  const auto names = body ? names_in(*body, "nodes") : body.error();
  if (!names) return names.error();
  for (const std::string& name : *names) {
    if (call.leader.fences.processes_of(name).empty()) return not_a_node(call, "nodes", name);
  }
  std::vector<Process> processes;
  for (const std::string& name : *names) {
    const std::vector<Process> silent = call.leader.fences.silent_processes(name);
    if (silent.empty() && call.waited < kWaitForSilence) return std::nullopt;
    if (silent.empty()) return conflict(name + " is running and reporting; drain it, or switch it off first");
    processes.insert(processes.end(), silent.begin(), silent.end());
  }
  for (const Process& process : processes) call.leader.fences.fence(process, "the operator");
  return ok({{"fenced", *names}});
}

}  // namespace perch::controller
