#include "config/secrets.h"

namespace perch::config {
namespace {

std::string password_of(const Customer* customer, const IpAddress& address) {
  if (!customer) return "";
  const auto found = std::ranges::find(customer->neighbours, address, &Neighbour::address);
  return found == customer->neighbours.end() ? "" : found->md5_password;
}

}  // namespace

Customer redacted(Customer customer) {
  for (Neighbour& neighbour : customer.neighbours) {
    if (!neighbour.md5_password.empty()) neighbour.md5_password = kRedacted;
  }
  return customer;
}

std::optional<Problem> restore_secrets(Customer& customer, const Customer* stored) {
  for (size_t i = 0; i < customer.neighbours.size(); ++i) {
    Neighbour& neighbour = customer.neighbours[i];
    if (neighbour.md5_password != kRedacted) continue;
    neighbour.md5_password = password_of(stored, neighbour.address);
    if (neighbour.md5_password.empty()) {
      return Problem{fmt::format("neighbours[{}].md5_password", i),
                     fmt::format("{} keeps the stored password, but {} has none; give the password itself",
                                 kRedacted, neighbour.address)};
    }
  }
  return std::nullopt;
}

}  // namespace perch::config
