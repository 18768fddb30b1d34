#pragma once

// The two ends of a copy of a sandbox.

#include <deque>

#include "host/surroundings.h"
#include "sandbox/copy.h"

namespace perch::host {

class Upload {
 public:
  Upload(runtime::StreamId stream, const Fetch& first, sandbox::Sandbox& source, Surroundings& host);

  [[nodiscard]] runtime::StreamId stream() const { return stream_; }
  [[nodiscard]] Request request() const { return request_; }

  void on_fetch(Time now, const Fetch& fetch, Surroundings& host);
  [[nodiscard]] Time due_at() const;
  [[nodiscard]] bool has_snapshot() const { return sender_->has_snapshot(); }
  [[nodiscard]] bool is_outpaced() const { return sender_->is_outpaced(); }

  // Until when the sandbox should change no routes, so that the copy gains on it.
  [[nodiscard]] Time brakes_until() const { return is_outpaced() ? trusted_until_ : Time{}; }

  // It has been outpaced for long without a break.
  [[nodiscard]] bool is_losing(Time now) const;

  // The source stands at `position`. True if that was the last chunk.
  bool send_chunk(Time now, CustomerId customer, Position position, Surroundings& host);

 private:
  // A copy that is given up may be all that still holds much of a border.
  struct Scrap {
    Scrapyard* scrapyard;
    void operator()(sandbox::CopySender* sender) const;
  };

  runtime::StreamId stream_;
  Request request_;
  std::unique_ptr<sandbox::CopySender, Scrap> sender_;
  Position snapshot_at_;
  Pacer::Share share_;
  size_t fetches_ = 0;
  std::deque<size_t> in_flight_;  // the size of each chunk that the receiver has yet to add
  size_t bytes_in_flight_ = 0;
  size_t window_bytes_ = 0;
  size_t window_chunks_ = 0;
  Time trusted_until_{};  // not to crawl
  Time kept_up_at_ = kNever;
  Time paced_until_{};
};

class Download {
 public:
  Download(CustomerId customer, const ownership::Process& source, Surroundings& host);
  ~Download();
  Download(const Download&) = delete;

  [[nodiscard]] runtime::StreamId stream() const { return stream_; }
  [[nodiscard]] Request request() const { return request_; }

  void on_chunk(const Chunk& chunk) { chunks_.push_back({chunk.last, copy_of(chunk.bytes)}); }
  [[nodiscard]] Time due_at() const { return chunks_.empty() ? kNever : paced_until_; }

  struct Built {
    std::unique_ptr<sandbox::Sandbox> sandbox;  // null until the copy is whole
    Position position;
  };
  Result<Built> add_chunk(Time now);

 private:
  struct Queued {
    std::optional<Position> last;
    Buffer bytes;
  };

  void fetch(Time now, size_t bytes_added, bool is_first = false);

  CustomerId customer_;
  Surroundings& host_;
  Pacer::Share share_ = host_.downloads.share();
  runtime::StreamId stream_;
  Request request_;
  std::unique_ptr<sandbox::CopyReceiver> receiver_ = std::make_unique<sandbox::CopyReceiver>();
  std::deque<Queued> chunks_;
  Time paced_until_{};
};

}  // namespace perch::host
