# Python took a response cut within its headers for an empty one

- **Found by:** the independent tester of the clients.
- **How it showed:** An export replaced its file by 0 bytes and returned normally. With several pieces, a CSV export lost its header and
  first rows. Other requests raised a validation error.
- **Cause:** `http.client` takes the end of the stream for the end of the headers. Without a length or chunks, the body is then empty and
  valid.
- **Fix:** `NodeConnector` treats a response other than 204 with neither as a lost connection, so every request is repeated.
- **Test:** `test_export_survives_cut_within_headers` and `test_repeats_request_whose_response_is_cut_at_any_byte`.
- **Cost and limits:** A proxy must keep the length or the chunks of responses.
