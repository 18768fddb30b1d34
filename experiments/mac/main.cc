// What it costs to authenticate one bundle, with each candidate that Debian ships.
// journal/sealing-bundles.md.

#include <array>
#include <vector>

#include <benchmark/benchmark.h>
#include <gcrypt.h>
#include <intel-ipsec-mb.h>
#include <nettle/umac.h>
#include <openssl/evp.h>
#include <sodium.h>

namespace {

const std::array<uint8_t, 32> kKey{1, 2, 3};
std::array<uint8_t, 12> nonce;
std::array<uint8_t, 32> tag;

void measure(benchmark::State& state, auto authenticate) {
  const std::vector<uint8_t> bundle(state.range(0), 7);
  for (auto _ : state) {
    ++nonce[0];
    authenticate(bundle.data(), bundle.size());
    benchmark::DoNotOptimize(tag);
  }
  state.SetBytesProcessed(state.iterations() * state.range(0));
}

void openssl_gmac(benchmark::State& state) {
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  EVP_EncryptInit_ex(context, EVP_aes_128_gcm(), nullptr, kKey.data(), nullptr);
  measure(state, [&](const uint8_t* data, size_t size) {
    int written = 0;
    EVP_EncryptInit_ex(context, nullptr, nullptr, nullptr, nonce.data());
    EVP_EncryptUpdate(context, nullptr, &written, data, static_cast<int>(size));
    EVP_EncryptFinal_ex(context, tag.data(), &written);
    EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, 16, tag.data());
  });
}

// Without the ChaCha20 block that makes each bundle's one-time key, which flatters it.
void openssl_poly1305(benchmark::State& state) {
  EVP_MAC_CTX* context = EVP_MAC_CTX_new(EVP_MAC_fetch(nullptr, "POLY1305", nullptr));
  measure(state, [&](const uint8_t* data, size_t size) {
    size_t written = 0;
    EVP_MAC_init(context, kKey.data(), kKey.size(), nullptr);
    EVP_MAC_update(context, data, size);
    EVP_MAC_final(context, tag.data(), &written, tag.size());
  });
}

void sodium_poly1305(benchmark::State& state) {
  if (sodium_init() < 0) return;
  measure(state,
          [](const uint8_t* data, size_t size) { crypto_onetimeauth(tag.data(), data, size, kKey.data()); });
}

void sodium_hmac_sha256(benchmark::State& state) {
  measure(state, [](const uint8_t* data, size_t size) {
    crypto_auth_hmacsha256(tag.data(), data, size, kKey.data());
  });
}

void gcrypt_gmac(benchmark::State& state) {
  gcry_check_version(nullptr);
  gcry_mac_hd_t mac{};
  gcry_mac_open(&mac, GCRY_MAC_GMAC_AES, 0, nullptr);
  gcry_mac_setkey(mac, kKey.data(), 16);
  measure(state, [&](const uint8_t* data, size_t size) {
    size_t length = 16;
    gcry_mac_reset(mac);
    gcry_mac_setiv(mac, nonce.data(), nonce.size());
    gcry_mac_write(mac, data, size);
    gcry_mac_read(mac, tag.data(), &length);
  });
}

void nettle_umac96(benchmark::State& state) {
  umac96_ctx context{};
  umac96_set_key(&context, kKey.data());
  measure(state, [&](const uint8_t* data, size_t size) {
    umac96_update(&context, size, data);
    umac96_digest(&context, UMAC96_DIGEST_SIZE, tag.data());
  });
}

enum class Way : uint8_t { gmac, associated_data, encrypt };

void ipsec_mb(benchmark::State& state, Way way, void (*choose_code)(IMB_MGR*)) {
  IMB_MGR* manager = alloc_mb_mgr(0);
  choose_code(manager);
  alignas(64) gcm_key_data key{};
  gcm_context_data context{};
  IMB_AES128_GCM_PRE(manager, kKey.data(), &key);
  std::vector<uint8_t> out(state.range(0));
  measure(state, [&](const uint8_t* data, size_t size) {
    if (way == Way::gmac) {
      IMB_AES128_GMAC_INIT(manager, &key, &context, nonce.data(), nonce.size());
      IMB_AES128_GMAC_UPDATE(manager, &key, &context, data, size);
      IMB_AES128_GMAC_FINALIZE(manager, &key, &context, tag.data(), 16);
    } else if (way == Way::associated_data) {
      IMB_AES128_GCM_ENC(manager, &key, &context, nullptr, nullptr, 0, nonce.data(), data, size, tag.data(),
                         16);
    } else {
      IMB_AES128_GCM_ENC(manager, &key, &context, out.data(), data, size, nonce.data(), nullptr, 0,
                         tag.data(), 16);
    }
  });
}

void sizes(benchmark::internal::Benchmark* run) { run->Arg(41)->Arg(1400)->Arg(8900); }

BENCHMARK(openssl_gmac)->Apply(sizes);
BENCHMARK(openssl_poly1305)->Apply(sizes);
BENCHMARK(sodium_poly1305)->Apply(sizes);
BENCHMARK(sodium_hmac_sha256)->Apply(sizes);
BENCHMARK(gcrypt_gmac)->Apply(sizes);
BENCHMARK(nettle_umac96)->Apply(sizes);
BENCHMARK_CAPTURE(ipsec_mb, gmac_avx512, Way::gmac, init_mb_mgr_avx512)->Apply(sizes);
BENCHMARK_CAPTURE(ipsec_mb, gmac_avx2, Way::gmac, init_mb_mgr_avx2)->Apply(sizes);
BENCHMARK_CAPTURE(ipsec_mb, associated_data_avx512, Way::associated_data, init_mb_mgr_avx512)->Apply(sizes);
BENCHMARK_CAPTURE(ipsec_mb, encrypt_avx512, Way::encrypt, init_mb_mgr_avx512)->Apply(sizes);

}  // namespace
