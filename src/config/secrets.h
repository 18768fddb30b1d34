#pragma once

#include "config/problem.h"
#include "config/site.h"

namespace perch::config {

// Stands for a secret in what is shown, and for the stored one in what is applied.
inline constexpr std::string_view kRedacted = "<redacted>";

[[nodiscard]] Customer redacted(Customer customer);
[[nodiscard]] Site redacted(Site site);

// Replaces each kRedacted by the secret of the same neighbour in `stored`, which is null for a new customer.
// It is a problem if there is no such secret.
[[nodiscard]] std::optional<Problem> restore_secrets(Customer& customer, const Customer* stored);

// A site that `was_stored`, and comes back by a restore or a rollback, may have had kRedacted itself for an
// EVPN password. That way must stay open, so the text stays if `stored` has nothing better.
[[nodiscard]] std::optional<Problem> restore_secrets(Site& site, const Site* stored, bool was_stored = false);

}  // namespace perch::config
