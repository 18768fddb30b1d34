#pragma once

// The one step by which customers change their tenant and stay the same customers.

#include "controller/catalog/catalog.h"

namespace perch::controller {

// The edit that gives all the site's customers of one tenant another, and has their partners name that.
Result<Edit> renaming_of(const Cell& cell, const std::string& from, const std::string& to);

}  // namespace perch::controller
