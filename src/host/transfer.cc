#include "host/transfer.h"

namespace perch::host {
namespace {

constexpr size_t kChunkBytes = 16 << 10;
constexpr Duration kLongestTrust = 1s;
constexpr Duration kLosingAfter = 3s;

}  // namespace

Upload::Upload(runtime::StreamId stream, const Fetch& first, sandbox::Sandbox& source, Surroundings& host)
    : stream_(stream),
      request_(first.request),
      sender_(source.start_copy().release(), Scrap{&host.scrapyard}),
      share_(host.uploads.share()) {}

void Upload::Scrap::operator()(sandbox::CopySender* sender) const {
  std::unique_ptr<sandbox::CopySender> owned(sender);
  if (!owned->dismantle()) scrapyard->add(std::move(owned));
}

Time Upload::due_at() const {
  return bytes_in_flight_ < window_bytes_ && in_flight_.size() < window_chunks_ ? paced_until_ : kNever;
}

void Upload::on_fetch(Time now, const Fetch& fetch, Surroundings& host) {
  size_t added = 0;
  if (++fetches_ > kOpeningFetches && !in_flight_.empty()) {
    added = in_flight_.front();
    in_flight_.pop_front();
    bytes_in_flight_ -= added;
  }
  const bool has_window = fetch.window_bytes != 0 && !host.uploads.has_limit();
  window_bytes_ = std::min(host.uploads.on_moved(now, added), has_window ? fetch.window_bytes : SIZE_MAX);
  window_chunks_ = has_window ? SIZE_MAX : kOpeningFetches;
  // A receiver that crawls or has stopped may not set the pace of routing, so each fetch earns only so much.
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
  // An operator's limit bounds a copy's progress. If it also bounded what is sent again, heavy churn could
  // use it all up.
  const bool is_paced = !is_outpaced();
  const auto [bytes, last] = sender_->next(now, kChunkBytes, host.format);
  host.channels.send(stream_,
                     {customer, Chunk{request_, last ? std::optional(snapshot_at_) : std::nullopt, bytes}});
  bytes_in_flight_ += in_flight_.emplace_back(bytes.size());
  if (kept_up_at_ == kNever || !is_outpaced()) kept_up_at_ = now;
  if (is_paced) paced_until_ = host.uploads.after(now, bytes.size());
  return last;
}

Download::Download(CustomerId customer, const ownership::Process& source, Surroundings& host)
    : customer_(customer),
      host_(host),
      stream_(host.channels.open(source, Lane::copy)),
      request_(host.next_request()) {
  for (size_t i = 0; i < kOpeningFetches; ++i) fetch(host.network.now(), 0, i == 0);
}

Download::~Download() {
  host_.channels.send(stream_, {customer_, EndCopy{}});
  host_.scrapyard.add(std::move(receiver_));
}

// Under an operator's limit a whole window could take longer to add than the source keeps its journal.
void Download::fetch(Time now, size_t bytes_added, bool is_first) {
  const size_t window = host_.downloads.has_limit() ? 0 : host_.downloads.on_moved(now, bytes_added);
  host_.channels.send(stream_, {customer_, Fetch{request_, is_first, /*takes_slices=*/true, window}});
}

Result<Download::Built> Download::add_chunk(Time now) {
  const Queued chunk = std::move(chunks_.front());
  chunks_.pop_front();
  auto sandbox = receiver_->add(now, chunk.bytes, host_.spoken);
  if (!sandbox) return sandbox.error();
  if ((*sandbox != nullptr) != chunk.last.has_value()) return fail("the copy ended in the wrong place");

  // A larger chunk holds TCP buffers, which the brake has filled, and is no more work. Its source paces it.
  paced_until_ = host_.downloads.after(now, std::min(chunk.bytes.size(), kChunkBytes));
  if (!chunk.last) fetch(now, chunk.bytes.size());
  return Built{*std::move(sandbox), chunk.last.value_or(Position{})};
}

}  // namespace perch::host
