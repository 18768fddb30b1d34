#pragma once

#include "controller/api/responses.h"
#include "controller/catalog/history.h"

namespace perch::controller {

// What a revision touched, by name.
Json outcome_view(const RevisionRecord& record);

// And who made it.
Json revision_view(const History& history, const RevisionRecord& record);

// Key by key, without secrets. Slow, and safe on any thread.

// `view`, which has some keys, with `diff` as another.
std::string text_with_diff(const Json& view, const Changes& changes);

}  // namespace perch::controller
