#pragma once

// Serves the gates of release 0.2.1, which keep each data frame and send its head; see wire/head.h. Only a
// head that is the whole frame is dealt with. Any other is refused, and the gate then sends whole ones for a
// while.

#include "host/gate_sink.h"
#include "wire/head.h"

namespace perch::host {

class HeadAnswerer {
 public:
  // Returns whether it has. The gate then sends the rest of that series again, so those are refused too.
  bool refuse_if_need_be(const GateSink& gate, const wire::Head& head, Bytes start) {
    if (refused_series_ != head.series && start.size() == head.frame_bytes) {
      refused_series_.reset();
      return false;
    }
    refuse(gate, head);
    return true;
  }

  // Such a gate sends heads to the shadow of a silent owner, and does not repeat them when it promotes that.
  void note_unanswered(Incarnation gate, Epoch epoch, const wire::Head& head) {
    if (unanswered_ && unanswered_->is_from(gate, epoch) && unanswered_->first.series == head.series) return;
    unanswered_ = {gate, epoch, head};
  }

  // Asks for those again. `sink` leads to `gate`.
  void take_over(const GateSink& sink, Incarnation gate, Epoch epoch) {
    refused_series_.reset();
    if (unanswered_ && unanswered_->is_from(gate, epoch)) refuse(sink, unanswered_->first);
    unanswered_.reset();
  }

  // What comes of a whole head. All of it names the ticket, so none leaves if the gate has given the frame to
  // another.
  class Sink final : public wire::FrameSink {
   public:
    Sink(GateSink gate, wire::Ticket ticket) : gate_(std::move(gate)), ticket_(ticket) {}

    MutableBytes add_frame(wire::Port port, size_t size) override {
      const bool is_first = !std::exchange(has_answered_, true);
      Writer out(is_first ? gate_.add(wire::RecordKind::splice, port, wire::Splice::kBytes + size)
                          : gate_.add(wire::RecordKind::sequel, port, sizeof ticket_ + size));
      is_first ? wire::write(out, wire::Splice{ticket_}) : out.u32(raw(ticket_));
      return out.extend(size);
    }

    void add_verdict(Vni circuit, wire::Verdict verdict) override {
      has_answered_ = true;
      Writer out(gate_.add(wire::RecordKind::verdict, {circuit}, sizeof verdict + sizeof ticket_));
      out.u8(raw(verdict));
      out.u32(raw(ticket_));
    }

    [[nodiscard]] size_t path_mtu(Ipv4Address its_switch) const override {
      return gate_.path_mtu(its_switch);
    }

    void finish() {
      if (!has_answered_) add_frame({}, 0);
    }

   private:
    GateSink gate_;
    wire::Ticket ticket_;
    bool has_answered_ = false;
  };

 private:
  struct Unanswered {
    Incarnation gate{};
    Epoch epoch{};
    wire::Head first;  // of its series

    [[nodiscard]] bool is_from(Incarnation other, Epoch at) const { return gate == other && epoch == at; }
  };

  void refuse(const GateSink& gate, const wire::Head& head) {
    refused_series_ = head.series;
    Writer(gate.add(wire::RecordKind::refusal, {}, sizeof head.ticket)).u32(raw(head.ticket));
  }

  std::optional<uint8_t> refused_series_;
  std::optional<Unanswered> unanswered_;
};

}  // namespace perch::host
