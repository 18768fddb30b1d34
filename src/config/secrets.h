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
[[nodiscard]] std::optional<Problem> restore_secrets(Site& site, const Site* stored);

}  // namespace perch::config
