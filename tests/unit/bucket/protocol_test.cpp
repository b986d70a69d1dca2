#include <gtest/gtest.h>

#include "gateway/s3/chunk_decoder.h"
#include "gateway/s3/headers.h"
#include "gateway/s3/object_cache.h"
#include "gateway/s3/text.h"
#include "gateway/s3/xml.h"

namespace fhv::s3 {
namespace {

// The example credential and signatures of Amazon's documentation of Signature Version 4.
constexpr std::string_view kExampleSecret = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY";
constexpr std::string_view kExampleScope = "20130524/us-east-1/s3/aws4_request";

Signer create_example_signer(std::string seed_signature) {
  return {derive_signing_key(kExampleSecret, kExampleScope), "20130524T000000Z", std::string(kExampleScope),
          std::move(seed_signature)};
}

// Yields the payload, followed by the trailers' values.
S3Result<std::string> decode_body(std::optional<Signer> signer, std::string_view body, std::size_t piece_size) {
  ChunkDecoder decoder(std::move(signer));
  std::string payload(body.size(), '\0');
  std::span<char> output(payload);
  for (std::size_t offset = 0; offset < body.size(); offset += piece_size) {
    std::string_view input = body.substr(offset, piece_size);
    FHV_TRY(return, decoder.decode(input, output));
  }
  payload.resize(payload.size() - output.size());
  FHV_TRY_VALUE(return, trailers, decoder.finish());
  for (const HttpHeader& trailer : trailers) payload += trailer.value;
  return payload;
}

TEST(ChunkDecoder, VerifiesTheDocumentedSignaturesAtAnySplit) {
  const Signer signer = create_example_signer("106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e");
  std::string body = fmt::format(
      "10000;chunk-signature=b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2\r\n{}\r\n"
      "400;chunk-signature=1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7\r\n{}\r\n"
      "0;chunk-signature=2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992\r\n"
      "x-amz-checksum-crc32c:sOO8/Q==\r\n"
      "x-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n",
      std::string(65536, 'a'), std::string(1024, 'a'));
  for (const std::size_t piece_size : {1, 7, 4096, 100'000}) {
    EXPECT_EQ(decode_body(signer, body, piece_size).value(), std::string(66560, 'a') + "sOO8/Q==");
  }
  for (const std::size_t index : {std::size_t{1000}, body.find("sOO8")}) {
    std::string altered = body;
    altered[index] = 'b';
    EXPECT_TRUE(decode_body(signer, altered, 4096).error().has_kind(kSignatureDoesNotMatch));
  }
}

TEST(ChunkDecoder, RejectsMalformedFraming) {
  EXPECT_EQ(decode_body({}, "3\r\nabc\r\n0\r\n\r\n", 2).value(), "abc");
  for (const std::string& body : {std::string("3\r\nabc\r\n"), std::string("3\r\nabcd\r\n0\r\n"), std::string("-1\r\n"),
                                  std::string("0\r\nno colon\r\n"), std::string(300, '0')}) {
    EXPECT_FALSE(decode_body({}, body, 2)) << body;
  }
}

TEST(Checksum, MatchesCheckValuesAndCombines) {
  const std::pair<ChecksumAlgorithm, std::string_view> test_cases[] = {
      {ChecksumAlgorithm::crc32, "cbf43926"},
      {ChecksumAlgorithm::crc32c, "e3069283"},
      {ChecksumAlgorithm::crc64nvme, "ae8b14860a799888"}};
  std::string message;
  for (int index = 0; index < 1000; ++index) message += static_cast<char>(index * index);
  for (const auto& [algorithm, expected] : test_cases) {
    EXPECT_EQ(encode_hex(Hasher(algorithm).update("123456789").finish()), expected);
    std::vector<bucket::Part> parts;
    for (std::size_t offset = 0; offset < message.size(); offset += 13) {
      const std::string piece = message.substr(offset, 13);
      parts.push_back(
          {.segment = {0, piece.size()}, .checksum = {algorithm, Hasher(algorithm).update(piece).finish()}});
    }
    EXPECT_EQ(combine_checksums(algorithm, false, parts).digest, Hasher(algorithm).update(message).finish());
  }
}

TEST(Request, FindsBucketAndKeyWithoutNormalizing) {
  struct TestCase {
    std::string host, target, expected_bucket, expected_key;
  };
  const std::string domains[] = {"example", "s3.example"};
  for (const TestCase& test_case : {TestCase{"s3.example:80", "/b//../a+b%20%25?x=1", "b", "/../a+b %"},
                                    TestCase{"A.b.S3.example:80", "//k", "a.b", "/k"},
                                    TestCase{"anexample", "/b/", "b", ""}, TestCase{"[::1]:80", "/", "", ""}}) {
    const HttpRequest http{"GET", test_case.target, {{"host", test_case.host}}};
    const S3Request request = parse_request(http, domains).value();
    EXPECT_EQ(request.bucket, test_case.expected_bucket);
    EXPECT_EQ(request.key, test_case.expected_key);
  }
  for (const char* target : {"/b/%", "/b/%4", "/b/%00", "/b/%ff", "/b/%ed%a0%80", "//k", "*", "/b?a=%zz"}) {
    EXPECT_FALSE(parse_request({"GET", target}, domains)) << target;
  }
}

TEST(Range, AcceptsOnlyOneValidRange) {
  EXPECT_EQ(parse_range("bytes=2-5")->last, 5U);
  EXPECT_EQ(parse_range("bytes=2-")->first, 2U);
  EXPECT_EQ(parse_range("bytes=-5")->first, std::nullopt);
  for (const char* text : {"bytes=-", "bytes=5-2", "bytes=1-2,4-5", "items=1-2", "bytes=1", "bytes=a-"}) {
    EXPECT_FALSE(parse_range(text)) << text;
  }
}

TEST(Xml, KeepsKeysIntact) {
  const std::string key = " a\r\n<&>\t";
  const Bytes text = XmlWriter("Delete").add_text("Key", key).finish();
  EXPECT_EQ(get_element_text(parse_xml(text.view(), "Delete")->first_child().child("Key")), key);
  EXPECT_EQ(get_element_text(parse_xml("<A>a<!-- -->b<![CDATA[<c]]></A>", "A")->first_child()), "ab<c");
  for (const char* document : {"<A>a&#0;b</A>", "<A>&#4294967393;</A>", "<!DOCTYPE A []><A/>", "<B/>", "<A>"}) {
    EXPECT_FALSE(parse_xml(document, "A")) << document;
  }
}

TEST(ObjectCache, KeepsRecentEntriesWithinItsCapacity) {
  ObjectCache cache(kMiB);
  const ObjectCache::Entry entry{VolumeId{1}, {.blob = 1}, Bytes::allocate_zeroed(4 * kKiB)};
  cache.store_entry("busy", entry);
  for (int index = 0; index < 1000; ++index) {
    cache.store_entry(std::to_string(index), entry);
    ASSERT_NE(cache.find_entry("busy"), nullptr);
  }
  std::size_t cached_bytes = 0;
  for (int index = 0; index < 1000; ++index) {
    if (const auto found = cache.find_entry(std::to_string(index))) cached_bytes += found->data.size();
  }
  EXPECT_GT(cached_bytes, kMiB / 2);
  EXPECT_LE(cached_bytes, kMiB);
  cache.erase_entry("busy");
  EXPECT_EQ(cache.find_entry("busy"), nullptr);
}

TEST(Dates, FormatAndParseAgree) {
  EXPECT_EQ(format_http_date(784'111'777'999), "Sun, 06 Nov 1994 08:49:37 GMT");
  EXPECT_EQ(format_iso_date(784'111'777'999), "1994-11-06T08:49:37.000Z");
  EXPECT_EQ(parse_http_date("Sunday, 06-Nov-94 08:49:37 GMT"), 784'111'777);
  EXPECT_EQ(parse_signature_date("19941106T084937Z"), 784'111'777);
  EXPECT_FALSE(parse_signature_date("19940230T084937Z"));
}

}  // namespace
}  // namespace fhv::s3
