#include "cli/output.h"

#include <set>

#include <fmt/chrono.h>
#include <fmt/color.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include "base/legible.h"
#include "cli/commands.h"

namespace perch::cli {
namespace {

std::string text_of(const Json& value) {
  if (value.empty()) return "";
  if (value.is_boolean()) return value ? "yes" : "no";
  if (value.is_number()) return value.dump();
  // Some text comes from peers, who must not get to steer the terminal.
  if (value.is_string()) return legible(value.get<std::string>());
  std::vector<std::string> items;
  for (const auto& [key, item] : value.items())
    items.push_back((value.is_object() ? key + "=" : "") + text_of(item));
  return fmt::to_string(fmt::join(items, ","));
}

}  // namespace

void print_json(const Json& value) {
  fmt::print("{}\n", value.dump(2, ' ', false, Json::error_handler_t::replace));
}

void print_change(const Arguments& arguments, Json answer, std::string_view line) {
  if (!arguments.json) return fmt::print("{}{}\n", site_label(arguments.api), line);
  if (whole_fleet(arguments.api)) answer["site_name"] = chosen_site(arguments.api).name;
  print_json(answer);
}

std::string text_at(const Json& row, std::string_view pointer) {
  const size_t slash = pointer.find('/');
  const auto found = row.find(pointer.substr(0, slash));
  if (found == row.end()) return "-";
  if (slash != std::string_view::npos) return text_at(*found, pointer.substr(slash + 1));
  const std::string text = text_of(*found);
  return text.empty() ? "-" : text;
}

std::string format_duration(double seconds) {
  const auto s = static_cast<uint64_t>(std::max(seconds, 0.0));
  const std::string clock = fmt::format("{:02}:{:02}:{:02}", s / 3600 % 24, s / 60 % 60, s % 60);
  return s < 86'400 ? clock : fmt::format("{}d{}", s / 86'400, clock);
}

std::string format_time(int64_t unix_ms) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(static_cast<std::time_t>(unix_ms / 1000)),
                     unix_ms % 1000);
}

std::string format_bytes(uint64_t bytes) {
  constexpr std::array kUnits{"B", "KiB", "MiB", "GiB"};
  size_t unit = 0;
  auto value = static_cast<double>(bytes);
  for (; value >= 1024 && unit + 1 < kUnits.size(); ++unit) value /= 1024;
  return fmt::format("{:.{}f}{}", value, unit == 0 ? 0 : 1, kUnits[unit]);
}

std::string coloured(const std::string& state) {
  static const std::set<std::string> kGood{"healthy", "up", "serving", "Established", "reachable"};
  static const std::set<std::string> kBad{"down",    "no_leader", "gone",       "fenced",
                                          "waiting", "unplaced",  "unreachable"};
  static const bool enabled = isatty(STDOUT_FILENO) != 0 && std::getenv("NO_COLOR") == nullptr;
  if (!enabled) return state;
  const auto colour = kGood.contains(state)  ? fmt::terminal_color::green
                      : kBad.contains(state) ? fmt::terminal_color::red
                                             : fmt::terminal_color::yellow;
  return fmt::format(fmt::fg(colour), "{}", state);
}

Column::Column(std::string heading, const char* pointer)
    : Column(std::move(heading), [pointer](const Json& row) { return text_at(row, pointer); }) {}

Column short_duration(const char* title, const char* key) {
  return {title, [key](const Json& event) -> std::string {
            if (!event.contains(key)) return "-";
            const double seconds = event.at(key);
            return seconds < 1 ? fmt::format("{:.1f}ms", seconds * 1000) : fmt::format("{:.1f}s", seconds);
          }};
}

Column expiry_column() {
  return {"EXPIRES", [](const Json& token) -> std::string {
            if (!token.contains("expires_unix_s")) return "never";
            return fmt::format("{:%FT%TZ}", fmt::gmtime(token.at("expires_unix_s").get<std::time_t>()));
          }};
}

void Table::print(const Json& rows) {
  std::vector<std::vector<std::string>> lines;
  const auto add_line = [&](const auto& cell_of) {
    auto& line = lines.emplace_back();
    for (size_t i = 0; i < columns_.size(); ++i)
      widths_[i] = std::max(widths_[i], line.emplace_back(cell_of(columns_[i])).size());
  };
  if (!std::exchange(titled_, true)) add_line([](const Column& column) { return column.title; });
  for (const Json& row : rows) add_line([&](const Column& column) { return column.cell(row); });

  for (const auto& line : lines) {
    std::string text;
    for (size_t i = 0; i < line.size(); ++i) {
      text += columns_[i].title == "STATE" && line[i] != "STATE" ? coloured(line[i]) : line[i];
      if (i + 1 < line.size()) text.append(widths_[i] - line[i].size() + 2, ' ');
    }
    fmt::print("{}\n", text);
  }
}

}  // namespace perch::cli
