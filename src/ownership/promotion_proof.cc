#include "ownership/promotion_proof.h"

#include "base/archive.h"

namespace perch::ownership {
namespace {

struct Statement {
  std::string purpose = "perch promotion";  // the same key signs TLS handshakes
  Incarnation gate{};
  CustomerId customer{};
  Epoch epoch{};
};

struct Proof {
  Bytes certificate;
  Bytes signature;
};

Buffer statement_of(Incarnation gate, CustomerId customer, Epoch epoch) {
  return save(Statement{.gate = gate, .customer = customer, .epoch = epoch});
}

}  // namespace

Buffer sign_promotion(const security::Introducer* credentials, Incarnation gate, CustomerId customer,
                      Epoch epoch) {
  if (credentials == nullptr) return {};
  const Buffer signature = credentials->sign(statement_of(gate, customer, epoch));
  return save(Proof{credentials->certificate(), signature});
}

bool verify_promotion(const security::Introducer* credentials, const Process& gate, CustomerId customer,
                      Epoch epoch, Bytes proof) {
  if (credentials == nullptr) return true;
  const auto parts = load<Proof>(proof);
  return parts && credentials->signer_of(statement_of(gate.incarnation, customer, epoch), parts->signature,
                                         parts->certificate) ==
                      security::Identity{gate.node, security::NodeRole::io, gate.endpoint.address};
}

}  // namespace perch::ownership
