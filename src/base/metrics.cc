#include "base/metrics.h"

#include <algorithm>
#include <map>

#include <fmt/format.h>

namespace perch {
namespace {

std::string print_histogram(std::string_view name, std::string_view labels, const Histogram& histogram) {
  std::string text;
  uint64_t count = 0;
  for (size_t i = 0; i < histogram.counts.size(); ++i) {
    count += histogram.counts[i];
    const std::string edge =
        i < Histogram::kEdges.size() ? fmt::to_string(to_seconds(Histogram::kEdges[i])) : "+Inf";
    text += fmt::format("perch_{}_bucket{{{},le=\"{}\"}} {}\n", name, labels, edge, count);
  }
  return text + fmt::format("perch_{0}_sum{{{1}}} {2}\nperch_{0}_count{{{1}}} {3}\n", name, labels,
                            to_seconds(histogram.sum), count);
}

}  // namespace

void Histogram::observe(Duration duration) {
  ++counts[std::ranges::lower_bound(kEdges, duration) - kEdges.begin()];
  sum += duration;
}

std::string Metrics::print(std::string_view node) const {
  std::map<std::string_view, std::string> families;
  for (const auto& [family, label, value] : samples_) {
    const Histogram* histogram = std::get_if<Histogram>(&value);
    std::string& text = families[family.name];
    if (text.empty()) {
      const char* type = histogram != nullptr              ? "histogram"
                         : family.name.ends_with("_total") ? "counter"
                                                           : "gauge";
      text = fmt::format("# HELP perch_{0} {1}\n# TYPE perch_{0} {2}\n", family.name, family.help, type);
    }
    std::string labels = fmt::format("node=\"{}\"", node);
    if (!label.key.empty()) labels += fmt::format(",{}=\"{}\"", label.key, label.value);
    text += histogram != nullptr
                ? print_histogram(family.name, labels, *histogram)
                : fmt::format("perch_{}{{{}}} {}\n", family.name, labels, std::get<double>(value));
  }
  std::string all;
  for (const auto& [name, text] : families) all += text;
  return all;
}

}  // namespace perch
