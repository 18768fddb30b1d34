#include "ownership/term.h"

#include "proto/control.pb.h"

namespace perch::ownership {
namespace {

Members from_proto(const proto::Members& message) {
  Members members{Epoch{message.epoch()}, ownership::from_proto(message.gate()),
                  ownership::from_proto(message.owner())};
  if (message.has_shadow()) members.shadow = ownership::from_proto(message.shadow());
  return members;
}

void to_proto(const Members& members, proto::Members& message) {
  message.set_epoch(raw(members.epoch));
  ownership::to_proto(members.gate, *message.mutable_gate());
  ownership::to_proto(members.owner, *message.mutable_owner());
  if (members.shadow) ownership::to_proto(*members.shadow, *message.mutable_shadow());
}

}  // namespace

const Members* Term::find(Epoch epoch) const {
  if (members.epoch == term_of(epoch)) return &members;
  const auto found = std::ranges::find(earlier, term_of(epoch), &Members::epoch);
  return found == earlier.end() ? nullptr : &*found;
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
