#include "config/one_line.h"
#include "controller/api/handlers.h"
#include "security/identity.h"

namespace perch::controller {
namespace {

constexpr size_t kMaxNoteBytes = 200;

Response claim_view(const Result<>& held) {
  return held ? ok({{"lapses_in_s", PatchClaim::kLapse / 1s}}) : conflict(held.error().message);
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

Answer renew_patch(const Call& call) { return claim_view(call.leader.patch.renew(call.names[0])); }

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
