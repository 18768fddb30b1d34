#pragma once

#include "controller/api/api.h"
#include "controller/store/records.h"

namespace perch::controller {

// A sandbox is not told of a disabled circuit (config/in_service.h). So this adds rows for those circuits, or
// for their neighbours, to the last page of what it shows. `peer` is the request's filter, or empty.
Reply adding_disabled_rows(std::shared_ptr<const CustomerRecord> customer, const std::string& what,
                           const std::string& peer, Reply reply);

}  // namespace perch::controller
