#pragma once

// Which site a name on the command line is in. "site-3/acme" says so. A bare name is looked for in every
// site.

#include "cli/sites/client.h"

namespace perch::cli {

enum class Intent : uint8_t {
  look,     // makes do with the sites that answer
  change,   // must be sure that no other site has one of that name
  remove,   // the same; if none has, that is no fault, and the target is left as it is
  revisit,  // like `change`, but about a customer's revisions, so a site that has deleted it counts too
};

// Takes any "SITE/" off `name`, and makes that the target's only site. False if there was none.
bool take_site(Target& target, std::string& name);

// The same, and a target of several sites is narrowed to the one that has it. Throws a Failure.
void locate_customer(Target& target, std::string& name, Intent intent);
void locate_node(Target& target, std::string& name, Intent intent);

}  // namespace perch::cli
