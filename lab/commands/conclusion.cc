#include "lab/commands/conclusion.h"

#include <fstream>

#include "lab/operator/terminal.h"
#include "lab/report/verdict.h"

namespace perch::lab {

int conclude(const Report& report, const Options& options, const std::string& footnote) {
  print_summary(report);
  if (!footnote.empty()) say_line(footnote);
  print_verdict(report);
  const std::string text = report.dump(2, ' ', false, Report::error_handler_t::replace);
  if (!options.report.empty() && !(std::ofstream(options.report) << text << std::endl)) {
    return give_up(fail("cannot write {}", options.report.string()));
  }
  return report["ok"] == true ? kHeld : kBroken;
}

int give_up(const Error& error, int code) {
  std::fputs(fmt::format("perch-lab: {}\n", error.message).c_str(), stderr);
  return code;
}

}  // namespace perch::lab
