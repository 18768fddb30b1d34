#pragma once

#include "base/result.h"
#include "lab/commands/commands.h"
#include "lab/report/report.h"

namespace perch::lab {

// Writes the report if one was asked for, prints the verdict last, and returns the exit code.
int conclude(const Report& report, const Options& options, const std::string& footnote = "");

int give_up(const Error& error, int code = kBroken);

}  // namespace perch::lab
