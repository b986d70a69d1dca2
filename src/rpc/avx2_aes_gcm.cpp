// AES-128-GCM (NIST SP 800-38D) on 256-bit VAES and VPCLMULQDQ, which neither OpenSSL 3.0 nor Multi-Buffer 1.3 uses
// without AVX-512. No branch or address depends on a key or on the data. GHASH is computed as POLYVAL of byte-reversed
// blocks (RFC 8452, appendix A). See journal/decisions/bulk-network-path.md.

#include "rpc/aes_gcm.h"

#ifdef __x86_64__
#include <immintrin.h>
#include <openssl/crypto.h>

#include <cstring>

#define FHV_AVX2_CRYPTO [[gnu::target("avx2,aes,pclmul,vaes,vpclmulqdq")]]

namespace fhv {
namespace {

// Vector types lose their attributes as template arguments, so this file has built-in arrays.
using Block = __m128i;
using BlockPair = __m256i;

constexpr std::size_t kRoundCount = 10;
constexpr std::size_t kStepPairCount = 8;  // Enough independent blocks for the latency of an AES round.
constexpr std::size_t kStepBlockCount = 2 * kStepPairCount;
constexpr std::size_t kStepSize = kStepBlockCount * sizeof(Block);

FHV_AVX2_CRYPTO Block load_block(const void* bytes) { return _mm_loadu_si128(static_cast<const Block*>(bytes)); }
FHV_AVX2_CRYPTO BlockPair load_pair(const void* bytes) {
  return _mm256_loadu_si256(static_cast<const BlockPair*>(bytes));
}
FHV_AVX2_CRYPTO Block get_reversal_mask() { return _mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15); }
FHV_AVX2_CRYPTO Block reverse_bytes(Block block) { return _mm_shuffle_epi8(block, get_reversal_mask()); }
FHV_AVX2_CRYPTO BlockPair reverse_bytes(BlockPair pair) {
  return _mm256_shuffle_epi8(pair, _mm256_broadcastsi128_si256(get_reversal_mask()));
}
FHV_AVX2_CRYPTO Block add_halves(BlockPair pair) {
  return _mm256_castsi256_si128(pair) ^ _mm256_extracti128_si256(pair, 1);
}
// Puts the sum of a block's two 64-bit words into both, as Karatsuba's middle product needs.
FHV_AVX2_CRYPTO BlockPair add_words(BlockPair pair) { return pair ^ _mm256_shuffle_epi32(pair, 0x4e); }

template <int kRoundConstant>
FHV_AVX2_CRYPTO Block expand_round_key(Block key) {
  const Block word = _mm_shuffle_epi32(_mm_aeskeygenassist_si128(key, kRoundConstant), 0xff);
  key ^= _mm_slli_si128(key, 4);
  return key ^ _mm_slli_si128(key, 8) ^ word;
}

// POLYVAL's polynomial is x^128 + x^127 + x^126 + x^121 + 1.
constexpr std::uint64_t kPolynomialHighWord = 0xc200'0000'0000'0000;

FHV_AVX2_CRYPTO Block multiply_by_x(Block value) {
  const Block overflow = _mm_srai_epi32(_mm_shuffle_epi32(value, 0xff), 31);
  const Block shifted = _mm_slli_epi64(value, 1) | _mm_slli_si128(_mm_srli_epi64(value, 63), 8);
  return shifted ^ (overflow & _mm_set_epi64x(static_cast<std::int64_t>(kPolynomialHighWord), 1));
}

// A sum of carry-less products, which is reduced only once.
class ProductSum {
 public:
  // `factor_words` is add_words(factors).
  FHV_AVX2_CRYPTO void add_products(BlockPair blocks, BlockPair factors, BlockPair factor_words) {
    low_ ^= _mm256_clmulepi64_epi128(blocks, factors, 0x00);
    high_ ^= _mm256_clmulepi64_epi128(blocks, factors, 0x11);
    middle_ ^= _mm256_clmulepi64_epi128(add_words(blocks), factor_words, 0x00);
  }
  FHV_AVX2_CRYPTO void add_product(Block block, Block factor) {
    const BlockPair factors = _mm256_zextsi128_si256(factor);
    add_products(_mm256_zextsi128_si256(block), factors, add_words(factors));
  }
  // Returns the sum times x^-128, modulo the polynomial.
  FHV_AVX2_CRYPTO Block reduce_sum() const {
    const Block polynomial = _mm_set_epi64x(0, static_cast<std::int64_t>(kPolynomialHighWord));
    Block sum = add_halves(low_);
    for (const Block next : {add_halves(middle_ ^ low_ ^ high_), add_halves(high_)})
      sum = next ^ _mm_shuffle_epi32(sum, 0x4e) ^ _mm_clmulepi64_si128(sum, polynomial, 0x00);
    return sum;
  }

 private:
  BlockPair low_{}, middle_{}, high_{};
};

class Avx2AesGcm final : public AesGcm {
 public:
  FHV_AVX2_CRYPTO explicit Avx2AesGcm(const Key& key) {
    expand_key<0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36>(load_block(key.data()));
    const Block hash_key = multiply_by_x(reverse_bytes(encrypt_block(Block{})));
    keys_.powers[kStepBlockCount - 1] = hash_key;
    for (std::size_t index = kStepBlockCount - 1; index > 0; --index) {
      ProductSum product;
      product.add_product(keys_.powers[index], hash_key);
      keys_.powers[index - 1] = product.reduce_sum();
    }
    for (std::size_t index = 0; index < kStepPairCount; ++index)
      keys_.power_words[index] = add_words(load_pair(&keys_.powers[2 * index]));
  }
  ~Avx2AesGcm() override { OPENSSL_cleanse(&keys_, sizeof keys_); }

  FHV_AVX2_CRYPTO void encrypt(const Nonce& nonce, std::string_view associated_data, std::string_view input,
                               char* output, char* tag) override {
    const Block computed_tag = transform_input</*kIsEncryption=*/true>(nonce, associated_data, input, output);
    std::memcpy(tag, &computed_tag, kTagSize);
  }

  FHV_AVX2_CRYPTO bool decrypt(const Nonce& nonce, std::string_view associated_data, std::string_view input,
                               char* output, const char* tag) override {
    const Block computed_tag = transform_input</*kIsEncryption=*/false>(nonce, associated_data, input, output);
    return CRYPTO_memcmp(&computed_tag, tag, kTagSize) == 0;
  }

 private:
  template <int... kRoundConstants>
  FHV_AVX2_CRYPTO void expand_key(Block key) {
    BlockPair* round_key = keys_.round_keys;
    *round_key = _mm256_broadcastsi128_si256(key);
    ((key = expand_round_key<kRoundConstants>(key), *++round_key = _mm256_broadcastsi128_si256(key)), ...);
  }

  FHV_AVX2_CRYPTO Block encrypt_block(Block block) const {
    block ^= load_block(&keys_.round_keys[0]);
    for (std::size_t round = 1; round < kRoundCount; ++round)
      block = _mm_aesenc_si128(block, load_block(&keys_.round_keys[round]));
    return _mm_aesenclast_si128(block, load_block(&keys_.round_keys[kRoundCount]));
  }

  // Adds kStepSize bytes of the key stream to `input`. `counters` are its next two counter blocks, byte-reversed.
  [[gnu::always_inline]] FHV_AVX2_CRYPTO void apply_key_stream(BlockPair& counters, const char* input,
                                                               char* output) const {
    BlockPair pairs[kStepPairCount];
    for (BlockPair& pair : pairs) {
      pair = reverse_bytes(counters) ^ keys_.round_keys[0];
      counters = _mm256_add_epi32(counters, _mm256_set_epi32(0, 0, 0, 2, 0, 0, 0, 2));
    }
#pragma unroll
    for (std::size_t round = 1; round < kRoundCount; ++round) {
      for (BlockPair& pair : pairs) pair = _mm256_aesenc_epi128(pair, keys_.round_keys[round]);
    }
#pragma unroll
    for (std::size_t index = 0; index < kStepPairCount; ++index) {
      const BlockPair last_key = keys_.round_keys[kRoundCount] ^ load_pair(input + index * sizeof(BlockPair));
      _mm256_storeu_si256(reinterpret_cast<BlockPair*>(output + index * sizeof(BlockPair)),
                          _mm256_aesenclast_epi128(pairs[index], last_key));
    }
  }

  // Returns `hash` extended by kStepSize bytes.
  [[gnu::always_inline]] FHV_AVX2_CRYPTO Block hash_step(Block hash, const char* bytes) const {
    ProductSum sum;
#pragma unroll
    for (std::size_t index = 0; index < kStepPairCount; ++index) {
      BlockPair pair = reverse_bytes(load_pair(bytes + index * sizeof(BlockPair)));
      if (index == 0) pair ^= _mm256_zextsi128_si256(hash);
      sum.add_products(pair, load_pair(&keys_.powers[2 * index]), keys_.power_words[index]);
    }
    return sum.reduce_sum();
  }

  // Returns `hash` extended by `bytes`, which it pads with zeros to whole blocks.
  FHV_AVX2_CRYPTO Block hash_bytes(Block hash, std::string_view bytes) const {
    while (!bytes.empty()) {
      const std::size_t block_count = std::min((bytes.size() + sizeof(Block) - 1) / sizeof(Block), kStepBlockCount);
      ProductSum sum;
      for (std::size_t index = kStepBlockCount - block_count; index < kStepBlockCount; ++index) {
        Block block{};
        if (bytes.size() >= sizeof block) {
          block = load_block(bytes.data());
        } else {
          std::memcpy(&block, bytes.data(), bytes.size());
        }
        bytes.remove_prefix(std::min(bytes.size(), sizeof block));
        sum.add_product(reverse_bytes(block) ^ hash, keys_.powers[index]);
        hash = Block{};
      }
      hash = sum.reduce_sum();
    }
    return hash;
  }

  // Returns the tag.
  template <bool kIsEncryption>
  FHV_AVX2_CRYPTO Block transform_input(const Nonce& nonce, std::string_view associated_data, std::string_view input,
                                        char* output) const {
    Block first_counter = _mm_set_epi32(1 << 24, 0, 0, 0);  // The nonce, and a big-endian 1.
    std::memcpy(&first_counter, nonce.data(), nonce.size());
    BlockPair counters = _mm256_add_epi32(_mm256_broadcastsi128_si256(reverse_bytes(first_counter)),
                                          _mm256_set_epi32(0, 0, 0, 2, 0, 0, 0, 1));
    const Block bit_counts = _mm_set_epi64x(static_cast<std::int64_t>(8 * associated_data.size()),
                                            static_cast<std::int64_t>(8 * input.size()));
    Block hash = hash_bytes(Block{}, associated_data);
    for (; input.size() >= kStepSize; input.remove_prefix(kStepSize), output += kStepSize) {
      if (!kIsEncryption) hash = hash_step(hash, input.begin());
      apply_key_stream(counters, input.begin(), output);
      if (kIsEncryption) hash = hash_step(hash, output);
    }
    if (!input.empty()) {
      if (!kIsEncryption) hash = hash_bytes(hash, input);
      char buffer[kStepSize]{};
      std::memcpy(buffer, input.data(), input.size());
      apply_key_stream(counters, buffer, buffer);
      std::memcpy(output, buffer, input.size());
      if (kIsEncryption) hash = hash_bytes(hash, {output, input.size()});
    }
    ProductSum last;
    last.add_product(hash ^ bit_counts, keys_.powers[kStepBlockCount - 1]);
    return reverse_bytes(last.reduce_sum()) ^ encrypt_block(first_counter);
  }

  struct {
    BlockPair round_keys[kRoundCount + 1];  // Each in both halves.
    Block powers[kStepBlockCount];          // Of the hash key, descending to the first.
    BlockPair power_words[kStepPairCount];  // add_words of each two.
  } keys_{};
};

}  // namespace

std::unique_ptr<AesGcm> create_avx2_aes_gcm(const AesGcm::Key& key) {
  const bool is_supported = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("aes") &&
                            __builtin_cpu_supports("pclmul") && __builtin_cpu_supports("vaes") &&
                            __builtin_cpu_supports("vpclmulqdq");
  return is_supported ? std::make_unique<Avx2AesGcm>(key) : nullptr;
}

}  // namespace fhv
#else
std::unique_ptr<fhv::AesGcm> fhv::create_avx2_aes_gcm(const AesGcm::Key&) { return nullptr; }
#endif
