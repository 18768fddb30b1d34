#pragma once

// Runs a host's rpki::Client on a thread of its own, as sorting the Internet's data takes far longer than a
// round may. The thread starts when the site first has a cache.

#include "rpki/source.h"

namespace perch::daemon {

std::shared_ptr<rpki::Source> make_rpki_source();

}  // namespace perch::daemon
