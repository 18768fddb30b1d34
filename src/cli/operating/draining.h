#pragma once

// Emptying and filling nodes, for the commands that do so and for `perch patch`.

#include "cli/progress.h"
#include "cli/sites/client.h"

namespace perch::cli {

// A drain can look blocked for a moment, as while a new leader waits for the hosts' reports, or an I/O node
// that has come back tests its paths.
inline constexpr Duration kBlockedForGood = 5s;

// For how long after it began a wait should bear with these drains' blockers.
Duration patience_with(const Json& drains);

// The DRAIN of each node in the request, in their order.
Json begin_drains(Client& client, const Json& request, bool dry_run);

// Keeps `drains` fresh until all are done or blocked for good. False at the timeout.
bool wait_for_drains(Client& client, Progress& progress, const std::vector<std::string>& nodes, Json& drains,
                     const std::function<void()>& on_news);

size_t count_in(const Json& drains, std::string_view state);

// A line for each, after a line break.
std::string blockers(const Json& drains);

// The same, for each customer that has fewer sessions than before the drain.
std::string lost_sessions(const Json& drains);
std::string untested(const Json& drains);

void refill_hosts(Client& client, Progress& progress, const std::vector<std::string>& hosts,
                  const std::function<void()>& on_news);

}  // namespace perch::cli
