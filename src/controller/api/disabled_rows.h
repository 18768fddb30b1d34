#pragma once

#include "controller/api/handlers.h"

namespace perch::controller {

// A sandbox is not told of a disabled circuit (config/in_service.h). So this adds rows for those circuits, or
// for their neighbours, to the last page of what it shows.
Reply adding_disabled_rows(const Call& call, std::shared_ptr<const CustomerRecord> customer, Reply reply);

}  // namespace perch::controller
