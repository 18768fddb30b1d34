#pragma once

// Watches the gates' forwarding tables, for rules 9 to 12. It goes by what each kernel would do with a packet
// at that instant, whether or not one comes, and by what the nodes have told each other.
//
//   - Never two at once: at most one node forwards for a customer, and no other has started a later term.
//   - Nothing after a fence: a gate that has said that it left its term forwards no longer than it said.
//   - Never behind the peers: no route reaches a table in use after a segment of its position has left.
//   - Nothing after the deadline: no node forwards 120 s after it last heard the owner.
//   - A gate sends BFD packets only with a lease, and only those that a host has published to it, or has sent
//     through it in the last 3 s.

#include <map>

#include "machine.h"
#include "ownership/signals.h"
#include "wire/bfd.h"
#include "wire/fabric.h"

namespace perch::sim {

class TableCheck {
 public:
  explicit TableCheck(std::function<void(std::string)> complain) : complain_(std::move(complain)) {}

  // Before each datagram that an I/O node reads or sends.
  void on_activity(const Machine& gate, bool is_reading);

  void on_heard(const Machine& gate, Incarnation peer) { heard_at_[{&gate, peer}] = gate.true_time(); }
  void on_received(const Machine& gate, Incarnation from, const wire::Record& record);
  void on_sent(const Machine& gate, const wire::Record& record);

  // A host's frame has left the site. `position` is zero unless it is a segment.
  void on_let_out(CustomerId id, MacAddress source, Position position);
  void on_bfd_let_out(const Machine& gate, CustomerId id, Incarnation host);

  // A frame that no host sent has left. Returns whether a table can have forwarded it.
  bool on_forwarded(const Machine& gate, Bytes frame);

 private:
  // Of one customer at one I/O node's present process.
  struct Gate {
    uint32_t boot = 0;
    Epoch term{};              // the latest of which it has sent a Serve
    Time fenced_at = kNever;   // by its LeaveAck for that term
    Incarnation owner{};       // that has sent it the latest table
    Position received;         // the latest up to which it was sent the table
    Incarnation bfd_sender{};  // of the latest BFD packet that it has let out
    Time bfd_sent_at{};
    std::vector<wire::BfdPacket> published_bfd{};
    // When it has sent one of those in this round, and the latest term of any gate then.
    std::optional<std::pair<Epoch, Time>> own_bfd{};
  };

  struct Customer {
    std::optional<MacAddress> mac;
    Epoch term{};    // the latest in which a segment has left
    Position heard;  // by the peers
    std::map<Ipv4Address, Gate> gates;
  };

  static Gate& at(Customer& customer, const Machine& gate);
  [[nodiscard]] static bool forwards(const Machine& gate, const Customer& customer);
  void check_forwarder(const Machine& gate, CustomerId id, Customer& customer);
  void check_deadline(const Machine& gate, CustomerId id, const Gate& known);
  [[nodiscard]] bool may_give_grace(const Machine& gate, Customer& customer);
  [[nodiscard]] bool may_run_bfd(const Machine& gate, Customer& customer, wire::BfdPacket packet);
  void check_bfd_sender(const Machine& gate, CustomerId id, Customer& customer);
  void check_that_alone(const Machine& gate, CustomerId id, const Customer& customer);
  void complain(const Machine& gate, CustomerId id, std::string_view when);

  std::function<void(std::string)> complain_;
  std::map<Ipv4Address, const Machine*> machines_;
  std::map<CustomerId, Customer> customers_;
  std::map<std::pair<const Machine*, Incarnation>, Time> heard_at_;
  Time checked_at_{};
};

}  // namespace perch::sim
