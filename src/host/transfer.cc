#include "host/transfer.h"

namespace perch::host {
namespace {

constexpr size_t kChunkBytes = 16 << 10;
constexpr int kWindowChunks = 8;
constexpr Duration kLongestTrust = 1s;
constexpr Duration kLosingAfter = 3s;

// `idle` is how many of the window's chunks are not on their way.
size_t bytes_in_flight(size_t idle) {
  return (kWindowChunks - std::min<size_t>(idle, kWindowChunks)) * kChunkBytes;
}

}  // namespace

Upload::Upload(runtime::StreamId stream, const Fetch& first, sandbox::Sandbox& source, Surroundings& host)
    : stream_(stream),
      request_(first.request),
      sender_(source.start_copy().release(), Scrap{&host.scrapyard}),
      share_(host.uploads) {}

void Upload::Scrap::operator()(sandbox::CopySender* sender) const {
  std::unique_ptr<sandbox::CopySender> owned(sender);
  if (!owned->dismantle()) scrapyard->add(std::move(owned));
}

bool Upload::is_within_share() const { return share_.has_room(bytes_in_flight(credits_)); }

Time Upload::due_at() const {
  if (credits_ <= 0) return kNever;
  return is_within_share() ? Time{} : paced_until_;
}

// A receiver that crawls or has stopped may not set the pace of routing, so each fetch earns only so much.
void Upload::on_fetch(Time now, const Surroundings& host) {
  ++credits_;
  trusted_until_ =
      std::min(std::max(trusted_until_, now) + host.uploads.time_to_crawl(kChunkBytes), now + kLongestTrust);
}

bool Upload::is_losing(Time now) const { return is_outpaced() && now - kLosingAfter >= kept_up_at_; }

bool Upload::send_chunk(Time now, CustomerId customer, Position position, Surroundings& host) {
  if (sender_->is_spoiled()) {
    host.channels.send(stream_, {customer, NoCopy{request_}});
    return true;
  }
  if (!sender_->has_snapshot()) snapshot_at_ = position;
  // The pace bounds a copy's progress. If it also bounded what is sent again, heavy churn could use it all
  // up.
  const bool is_paced = !is_outpaced() && !is_within_share();
  const auto [bytes, last] = sender_->next(now, kChunkBytes, host.format);
  host.channels.send(stream_,
                     {customer, Chunk{request_, last ? std::optional(snapshot_at_) : std::nullopt, bytes}});
  --credits_;
  if (kept_up_at_ == kNever || !is_outpaced()) kept_up_at_ = now;
  if (is_paced) paced_until_ = host.uploads.after(now, bytes.size());
  return last;
}

Download::Download(CustomerId customer, const ownership::Process& source, Surroundings& host)
    : customer_(customer),
      host_(host),
      stream_(host.channels.open(source, Lane::copy)),
      request_(host.next_request()) {
  for (int i = 0; i < kWindowChunks; ++i)
    host.channels.send(stream_,
                       {customer, Fetch{.request = request_, .first = i == 0, .takes_slices = true}});
}

Download::~Download() {
  host_.channels.send(stream_, {customer_, EndCopy{}});
  host_.scrapyard.add(std::move(receiver_));
}

bool Download::is_within_share() const { return share_.has_room(bytes_in_flight(chunks_.size())); }

Time Download::due_at() const {
  if (chunks_.empty()) return kNever;
  return is_within_share() ? Time{} : paced_until_;
}

Result<Download::Built> Download::add_chunk(Time now) {
  const bool is_paced = !is_within_share();
  const Queued chunk = std::move(chunks_.front());
  chunks_.pop_front();
  auto sandbox = receiver_->add(now, chunk.bytes, host_.spoken);
  if (!sandbox) return sandbox.error();
  if ((*sandbox != nullptr) != chunk.last.has_value()) return fail("the copy ended in the wrong place");

  // A larger chunk holds TCP buffers, which the brake has filled, and is no more work. Its source paces it.
  if (is_paced) paced_until_ = host_.downloads.after(now, std::min(chunk.bytes.size(), kChunkBytes));
  if (!chunk.last) host_.channels.send(stream_, {customer_, Fetch{request_}});
  return Built{*std::move(sandbox), chunk.last.value_or(Position{})};
}

}  // namespace perch::host
