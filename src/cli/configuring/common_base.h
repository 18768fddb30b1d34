#pragma once

#include "cli/configuring/delivery.h"

namespace perch::cli {

// A document has one `based_on`, but each of several joined files may have had its own. This raises the
// document's from the earliest of those, as far as it can without hiding that a file is out of date.
void choose_common_base(const Arguments& arguments, Delivery& delivery);

}  // namespace perch::cli
