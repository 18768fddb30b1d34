#pragma once

// Runs a host's rpki::Client on a thread of its own, as sorting the Internet's data takes far longer than a
// round may. The thread starts when the site first has a cache.

#include <filesystem>

#include "rpki/source.h"

namespace perch::daemon {

// `file` keeps the data through a restart. Of the processes that share one, only one `writes` it.
std::shared_ptr<rpki::Source> make_rpki_source(const std::filesystem::path& file, bool writes);

}  // namespace perch::daemon
