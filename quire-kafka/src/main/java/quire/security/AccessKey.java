package quire.security;

/** What a client of SQS's API signs its requests with. */
public record AccessKey(String accessKeyId, String secretAccessKey) {

    /** Without the secret. */
    @Override
    public String toString() {
        return accessKeyId;
    }
}
