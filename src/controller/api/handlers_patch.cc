#include <ranges>

#include "config/one_line.h"
#include "controller/api/handlers.h"
#include "security/identity.h"

namespace perch::controller {
namespace {

constexpr size_t kMaxNoteBytes = 200;

Response claim_view(const Result<>& held) {
  return held ? ok({{"lapses_in_s", PatchClaim::kLapse / 1s}}) : conflict(held.error().message);
}

// Has every key that a report has, and no other: a later `perch` may say more.
Result<Json, Response> report_in(const Json& given) {
  if (!given.is_object()) return invalid({"report", "must be an object"});
  Json report;
  const auto take = [&](std::initializer_list<const char*> keys, const Json& absent, const auto& fits) {
    return std::ranges::all_of(keys,
                               [&](const char* key) { return fits(report[key] = given.value(key, absent)); });
  };
  const auto is_text = std::mem_fn(&Json::is_string);
  const auto is_count = std::mem_fn(&Json::is_number_unsigned);
  const auto are_names = [&](const Json& list) {
    return list.is_array() && std::all_of(list.begin(), list.end(), is_text);
  };
  const auto are_counts = [&](const Json& map) {
    return map.is_object() && std::all_of(map.begin(), map.end(), is_count);
  };
  const bool is_sound =
      take({"outcome", "reason", "worst_interrupted", "longest_paused"}, "", is_text) &&
      take({"run", "began_unix_ms", "waves", "customers", "moves"}, 0U, is_count) &&
      take({"overran_s", "longest_wave_s", "worst_interruption_s", "longest_pause_s"}, 0,
           std::mem_fn(&Json::is_number)) &&
      take({"patched", "left", "out_of_service", "unchecked", "roles_left_out"}, Json::array(), are_names) &&
      take({"resets_by_routers", "resets_by_operators", "other_resets"}, Json::object(), are_counts);
  if (!is_sound) return invalid({"report", "has a value of the wrong type"});
  return report;
}

}  // namespace

Answer claim_patch(const Call& call) {
  const auto body = object_in(call.request, {"note"});
  if (!body) return body.error();
  const Json note = body->value("note", Json(""));
  const auto* text = note.get_ptr<const std::string*>();
  if (text == nullptr || !config::is_one_line(*text, kMaxNoteBytes))
    return invalid({"note", config::one_line_rule(kMaxNoteBytes)});
  if (!security::is_name(call.names[0]))
    return invalid({"", fmt::format("the id must be {}", security::kNameRule)});
  return claim_view(call.leader.patch.take({call.names[0], call.request.caller.name, *text}));
}

Answer renew_patch(const Call& call) {
  const auto body = object_in(call.request);
  if (!body) return body.error();
  const auto report = report_in(body->value("report", Json::object()));
  if (!report) return report.error();
  const Result<> held = call.leader.patch.renew(call.names[0]);
  if (held && body->contains("report")) {
    call.cell().events.note({call.names[0], call.request.caller.name, report->at("run"), to_text(*report),
                             call.leader.options.wall_clock_ms()});
  }
  return claim_view(held);
}

Answer list_patches(const Call& call) {
  const PatchClaim& claim = call.leader.patch;
  Json patches = Json::array();
  for (const PatchRun& run : std::views::reverse(call.cell().events.patch_runs())) {
    Json view = parse_shallow(run.report);
    if (!view.is_object()) continue;
    const bool lives = patches.empty() && claim.is_at_work() && claim.holder()->id == run.id;
    if (view["outcome"] == "running" && !lives)
      view.update({{"outcome", "killed"}, {"reason", "it has fallen silent without saying how it ended"}});
    view.update({{"by", run.by}, {"unix_ms", run.unix_ms}});
    patches.push_back(std::move(view));
  }
  return ok({{"patches", std::move(patches)}});
}

Answer announce_commands(const Call& call) {
  const auto body = object_in(call.request, {"nodes"});
  if (!body) return body.error();
  const Json names = body->value("nodes", Json());
  if (!names.is_array() || !std::all_of(names.begin(), names.end(), std::mem_fn(&Json::is_string)))
    return invalid({"nodes", "must be a list of names"});
  const auto nodes = names.get<std::vector<std::string>>();
  for (const std::string& name : nodes) {
    if (!call.cell().fleet.find(name) &&
        std::ranges::count(call.leader.options.controllers, name, &Peer::name) == 0)
      return no_such_node(name);
  }
  return claim_view(call.leader.patch.announce_commands(call.names[0], nodes));
}

Answer end_patch(const Call& call) {
  return ok({{"deleted", call.leader.patch.give_back(call.names[0], call.flag("force"))}});
}

}  // namespace perch::controller
