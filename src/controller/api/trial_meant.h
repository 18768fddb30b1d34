#pragma once

#include "controller/api/api.h"
#include "controller/catalog/history.h"

namespace perch::controller {

// The trial that a confirmation is for, which may have ended: the one with that number, or else the last
// change of that customer, or else the caller's own latest. Fails if there is none, or if two could be meant.
Result<const RevisionRecord*> trial_meant(const History& history, const Principal& caller,
                                          std::optional<Revision> revision,
                                          const std::optional<std::string>& customer);

}  // namespace perch::controller
