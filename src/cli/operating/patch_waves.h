#pragma once

// The waves of `perch patch --by rack`: the nodes that go out of service together.

#include "cli/operating/patch_survey.h"

namespace perch::cli {

// One for each rack, the leader's last so that the lead changes once. A rack's further controllers follow it
// one by one, as etcd must keep its quorum.
std::vector<Names> rack_waves(const Site& site);

// Those of `nodes` that can be drained: all but controllers.
Names drainable(const Site& site, Names nodes);

// What the rest of the site would lack at its peak, with this wave out and one more rack lost. A line for
// each shortage, after a line break.
std::string shortages(Site& site, const Names& wave);

}  // namespace perch::cli
