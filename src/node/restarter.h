#pragma once

#include "node/member.h"

namespace perch::node {

// A node that learns that it has been declared gone makes that true: it forgets everything and starts again
// as a new incarnation, as if it had been restarted.
using MakeMember = std::function<std::unique_ptr<Member>(const Settings&)>;
std::unique_ptr<runtime::Node> restart_when_fenced(Settings settings, MakeMember make);

}  // namespace perch::node
