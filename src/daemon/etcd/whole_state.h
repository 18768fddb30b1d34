#pragma once

#include "controller/store/records.h"

namespace perch::daemon::etcd {

// The site's state, as a new leader would load it from `all` the keys of a database. Fails if it is damaged.
Result<controller::Stored> whole_state_in(const controller::Listing& all);

}  // namespace perch::daemon::etcd
