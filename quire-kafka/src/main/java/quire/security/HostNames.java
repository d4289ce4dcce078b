package quire.security;

import io.netty.util.NetUtil;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/** Says whether a certificate names a host, by the rules that HTTPS clients use. */
public final class HostNames {
    private static final int DNS_NAME = 2;
    private static final int IP_ADDRESS = 7;

    /** The id of the extension that lists a certificate's names. */
    static final String ALTERNATIVE_NAMES = "2.5.29.17";

    private HostNames() {}

    /** An IPv4 address as an item of that list, in DER and hex. */
    static String encode(String address) {
        return "8704" + HexFormat.of().formatHex(NetUtil.createByteArrayFromIpAddressString(address));
    }

    /** The same for its IPv6 form, {@code ::ffff:ADDRESS}. The JDK neither writes that, nor tells it from the other. */
    static String encodeMapped(String address) {
        return "8710" + "00".repeat(10) + "ffff" + encode(address).substring(4);
    }

    static boolean namesMapped(X509Certificate certificate, String address) {
        return certificate.getExtensionValue(ALTERNATIVE_NAMES) instanceof byte[] names
                && HexFormat.of().formatHex(names).contains(encodeMapped(address));
    }

    public static boolean names(X509Certificate certificate, String host) {
        try {
            byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
            if (address != null) {
                return alternatives(certificate, IP_ADDRESS).stream()
                        .anyMatch(name -> Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(name)));
            }
            List<String> names = alternatives(certificate, DNS_NAME);
            return (names.isEmpty() ? commonName(certificate) : names)
                    .stream().anyMatch(name -> matches(name, host.replaceFirst("\\.$", "")));
        } catch (CertificateParsingException | InvalidNameException _) {
            return false;
        }
    }

    private static boolean matches(String name, String host) {
        int dot = host.indexOf('.');
        return name.equalsIgnoreCase(host) || (dot > 0 && name.equalsIgnoreCase("*" + host.substring(dot)));
    }

    private static List<String> alternatives(X509Certificate certificate, int type) throws CertificateParsingException {
        Collection<List<?>> all = certificate.getSubjectAlternativeNames();
        return all == null
                ? List.of()
                : all.stream()
                        .filter(name -> name.getFirst().equals(type))
                        .map(name -> String.valueOf(name.get(1)))
                        .toList();
    }

    private static List<String> commonName(X509Certificate certificate) throws InvalidNameException {
        return new LdapName(certificate.getSubjectX500Principal().getName())
                .getRdns().reversed().stream()
                        .filter(part -> part.getType().equalsIgnoreCase("CN"))
                        .map(part -> String.valueOf(part.getValue()))
                        .limit(1)
                        .toList();
    }
}
