#pragma once

#include "lab/report/report.h"

namespace perch::lab {

// The main figures, for people.
void print_summary(const Report& report);

// What was broken, if anything; the last line says it all.
void print_verdict(const Report& report);

}  // namespace perch::lab
