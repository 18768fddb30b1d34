#pragma once

// The leader's picture as the API shows it.

#include "controller/api/leader_state.h"
#include "controller/api/responses.h"

namespace perch::controller {

// "unplaced", "starting", "serving", "recovering", "down", "waiting" or "unknown".
std::string_view state_of(const Customer& customer, const Cell& cell);

// The nodes of which one must speak, or be fenced, before the customer can be served.
std::set<std::string> awaited_nodes(const Customer& customer);

Whereabouts whereabouts_of(const Cell& cell, const Customer& customer);
Json whereabouts_view(const Whereabouts& whereabouts);

// Each copies what it shows, and leaves the slow part to whoever calls the result.
using Deferred = std::function<Json()>;
Deferred customer_view(const Cell& cell, const Customer& customer, bool with_config,
                       Access reader = Access::operations);

bool is_disabled(const config::Customer& customer);  // every one of its circuits

Json numbering_view(const config::Site& site);
Json identity_view(const config::Customer& customer);
Json targets_view(const std::vector<config::SharedTarget>& uses);
Json node_view(const LeaderState& leader, const Node& node);
Json controller_view(const LeaderState& leader, const Peer& controller);
Json drain_view(const LeaderState& leader, const Node& node, const DrainProgress& progress);
Json moves_view(const LeaderState& leader);
Json status_view(const LeaderState& leader);

// For a controller that knows of no leader.
Json leaderless_status_view(const Options& options, bool has_quorum, const std::string& election_problem);

}  // namespace perch::controller
