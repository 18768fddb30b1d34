#include "host/page.h"

#include "node/query.h"
#include "sandbox/show.h"

namespace perch::host {
namespace {

using nlohmann::json;
using sandbox::Question;

constexpr size_t kMaxSlices = 128;  // which ends the scan for a filter that matches little
constexpr Duration kMaxAge = 1s;    // a busy host answers well before the leader gives up

// A limit that is no number is left for the sandbox to reject.
size_t limit_in(const json& arguments, const std::string& what) {
  const json limit = arguments.value("limit", json());
  if (limit.is_number_unsigned()) return std::min(limit.get<size_t>(), Question::kMaxLimit);
  return what == "peers" || what == "explain" ? Question::kMaxLimit : Question::kDefaultLimit;
}

}  // namespace

Page::Page(Time now, std::string what, json arguments)
    : what_(std::move(what)),
      arguments_(std::move(arguments)),
      close_at_(now + kMaxAge),
      rows_left_(limit_in(arguments_, what_)) {}

bool Page::add(Time now, json slice) {
  other_fields_ = json::object();
  size_t bytes = 0;
  for (const auto& [key, value] : slice.items()) {
    if (!value.is_array()) {
      other_fields_[key] = std::move(value);
      continue;
    }
    std::string& list = lists_[key];
    for (const json& row : value) add_row(list, row);
    bytes += list.size();
  }
  if (!other_fields_.contains("next")) return true;
  const auto next = other_fields_["next"].get<std::string>();
  const bool route_goes_on = !last_prefix_.empty() && next.starts_with(last_prefix_ + Question::kPathMark);
  const size_t rows = rows_left_ + (route_goes_on ? 1 : 0);
  arguments_["after"] = next;
  arguments_["limit"] = rows;
  return rows == 0 || bytes >= kMaxBytes || ++slices_ == kMaxSlices || now >= close_at_;
}

// A route whose paths span slices is still one row.
void Page::add_row(std::string& list, const json& row) {
  constexpr std::string_view kRouteEnd = "]}";
  const bool is_route = row.contains("paths");
  if (is_route && row["prefix"] == last_prefix_) {
    list.resize(list.size() - kRouteEnd.size());
    list += ',';
  } else {
    rows_left_ -= std::min<size_t>(rows_left_, 1);
    if (!list.empty()) list += ',';
    list += is_route ? fmt::format(R"({{"prefix":{},"paths":[)", node::dump(row["prefix"])) : node::dump(row);
  }
  if (!is_route) return;
  last_prefix_ = row["prefix"];
  const std::string paths = node::dump(row["paths"]);
  list.append(paths, 1) += '}';
}

std::string Page::text() const {
  std::string text = "{";
  for (const auto& [key, list] : lists_) text += fmt::format(R"("{}":[{}],)", key, list);
  for (const auto& [key, value] : other_fields_.items())
    text += fmt::format(R"("{}":{},)", key, node::dump(value));
  if (text.ends_with(',')) text.pop_back();
  return text + "}";
}

}  // namespace perch::host
