#include "ownership/term.h"

#include "proto/control.pb.h"

namespace perch::ownership {
namespace {

Members from_proto(const proto::Members& message) {
  Members members{Epoch{message.epoch()}, ownership::from_proto(message.gate()),
                  ownership::from_proto(message.owner())};
  if (message.has_shadow()) members.shadow = ownership::from_proto(message.shadow());
  if (message.has_standby()) members.standby = ownership::from_proto(message.standby());
  return members;
}

void to_proto(const Members& members, proto::Members& message) {
  message.set_epoch(raw(members.epoch));
  ownership::to_proto(members.gate, *message.mutable_gate());
  ownership::to_proto(members.owner, *message.mutable_owner());
  if (members.shadow) ownership::to_proto(*members.shadow, *message.mutable_shadow());
  if (members.standby) ownership::to_proto(*members.standby, *message.mutable_standby());
}

}  // namespace

const Members* Term::find(Epoch epoch) const {
  if (members.epoch == term_of(epoch)) return &members;
  const auto found = std::ranges::find(earlier, term_of(epoch), &Members::epoch);
  return found == earlier.end() ? nullptr : &*found;
}

const Members* Term::find_parent(Epoch epoch) const {
  const Members* parent = term_of(epoch) > kFirstEpoch ? find(Epoch{raw(epoch) - 2}) : nullptr;
  return parent != nullptr && parent->standby ? parent : nullptr;
}

std::optional<Members> Term::resolve(Epoch epoch) const {
  if (const Members* listed = find(epoch)) return *listed;
  if (const Members* parent = find_parent(epoch)) return parent->standby_term();
  return std::nullopt;
}

bool Term::has_host(Incarnation host) const {
  return members.has_host(host) ||
         std::ranges::any_of(earlier, [host](const Members& term) { return term.has_host(host); });
}

bool Term::adopt_standby_term(Epoch epoch) {
  const Members* parent = find_parent(epoch);
  if (parent == nullptr || find(epoch) != nullptr) return false;
  Members adopted = parent->standby_term();
  if (parent == &members) std::swap(members, adopted);
  const auto place = std::ranges::upper_bound(earlier, adopted.epoch, {}, &Members::epoch);
  earlier.insert(place, std::move(adopted));
  return true;
}

Process from_proto(const proto::Process& message) {
  return {message.node(),
          Incarnation{message.incarnation()},
          {{message.address()}, static_cast<uint16_t>(message.port())}};
}

Term from_proto(const proto::Term& message) {
  Term term{from_proto(message.members())};
  for (const auto& earlier : message.earlier()) term.earlier.push_back(from_proto(earlier));
  return term;
}

void to_proto(const Process& process, proto::Process& message) {
  message.set_node(process.node);
  message.set_incarnation(raw(process.incarnation));
  message.set_address(process.endpoint.address.value);
  message.set_port(process.endpoint.port);
}

void to_proto(const Term& term, proto::Term& message) {
  message.Clear();
  to_proto(term.members, *message.mutable_members());
  for (const auto& earlier : term.earlier) to_proto(earlier, *message.add_earlier());
}

}  // namespace perch::ownership
