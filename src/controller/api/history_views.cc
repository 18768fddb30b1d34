#include "controller/api/history_views.h"

#include <fmt/chrono.h>

#include "config/diff.h"
#include "config/one_line.h"

namespace perch::controller {
namespace {

Json change_view(const char* kind, const std::string& name,
                 const std::vector<config::Difference>& differences) {
  Json lines = Json::array();
  for (const auto& [path, before, after] : differences) {
    Json& line = lines.emplace_back(Json{{"path", path}});
    if (!before.is_null()) line["before"] = before;
    if (!after.is_null()) line["after"] = after;
  }
  return {{"kind", kind}, {"name", name}, {"differences", std::move(lines)}};
}

template <class Config>
std::vector<config::Difference> diff_as_shown(const Config* before, const Config* after,
                                              const Changes& changes) {
  const auto was = before ? std::optional(changes.names.before->shown(*before)) : std::nullopt;
  const auto is = after ? std::optional(changes.names.after->shown(*after)) : std::nullopt;
  return config::diff(was ? &*was : nullptr, is ? &*is : nullptr);
}

}  // namespace

Json outcome_view(const RevisionRecord& record) {
  Json view{{"revision", raw(record.revision)}, {"site", record.site},       {"created", record.created},
            {"changed", record.changed},        {"deleted", record.deleted}, {"unchanged", record.unchanged}};
  if (!record.lost_tokens.empty()) view["lost_tokens"] = record.lost_tokens;
  for (const NewName& name : record.new_names)
    view["renamed"].push_back({{"from", name.from}, {"to", name.to}});
  constexpr std::array kTrials{"", "awaited", "confirmed", "rolled_back"};
  if (record.trial != Trial::none && raw(record.trial) < kTrials.size())
    view["confirmation"] = kTrials[raw(record.trial)];
  return view;
}

Json revision_view(const History& history, const RevisionRecord& record) {
  const Signature& signature = record.signature;
  Json view = outcome_view(record);
  view.update({{"action", signature.action},
               {"author", signature.author},
               {"time", fmt::format("{:%FT%TZ}",
                                    fmt::gmtime(std::clamp<int64_t>(signature.unix_time_s, 0, UINT32_MAX)))},
               {"comment", config::without_unicode_controls(signature.comment)},
               {"can_undo", history.can_undo(record.revision)}});
  if (const auto trial = history.trials().find(record.revision); trial != history.trials().end())
    view["confirm_within_s"] = to_seconds(history.left(trial->second));
  return view;
}

// One customer at a time, as a JSON value of a whole site's differences would take gigabytes.
std::string text_with_diff(const Json& view, const Changes& changes) {
  std::string text = to_text(view);
  text.replace(text.size() - 1, 1, R"(,"diff":[)");
  const auto add = [&](const Json& change) { text += (text.back() == '[' ? "" : ",") + to_text(change); };
  if (const auto& [before, after] = changes.site; before || after)
    add(change_view("site", (after ? after : before)->name,
                    diff_as_shown(before.get(), after.get(), changes)));
  for (const auto& [before, after] : changes.customers) {
    if (!before && !after) continue;
    add(change_view(
        "customer", (after ? after : before)->config.name,
        diff_as_shown(before ? &before->config : nullptr, after ? &after->config : nullptr, changes)));
  }
  text += "]}";
  return text;
}

}  // namespace perch::controller
