#pragma once

// A promoted shadow speaks for both hosts (rule 6), even to those who hear neither its gate nor the owner. So
// the gate signs each promotion, and a shadow's stolen key cannot claim one that never was.
// journal/bugs/shadow-claims-a-promotion.md has the alternatives.
//
// `credentials` are the calling node's. They are null in a site that runs without certificates, where anybody
// can speak as the gate, and so no proof is made or asked for.

#include "ownership/term.h"
#include "security/identity.h"

namespace perch::ownership {

// By the gate, which lets the shadow out at `epoch`.
Buffer sign_promotion(const security::Introducer* credentials, Incarnation gate, CustomerId customer,
                      Epoch epoch);

// Costs as much as checking a certificate, so ask only if the gate has not said the same itself.
[[nodiscard]] bool verify_promotion(const security::Introducer* credentials, const Process& gate,
                                    CustomerId customer, Epoch epoch, Bytes proof);

}  // namespace perch::ownership
