#pragma once

namespace perch::sim {

// While this is set, sandboxes behave as those of a release whose BGP differs from ours: they put a KEEPALIVE
// in front of whatever else they write. So the same inputs give other segments, with other sequence numbers.
extern thread_local bool is_other_release;

}  // namespace perch::sim
