package com.github.puvela.twinkv.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CRL;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Loads the TLS files of a client. */
public final class Certificates {
  private static final Pattern PEM_BLOCK = Pattern.compile("-----BEGIN (CERTIFICATE|X509 CRL)-----[^-]*(-----END \\1-----)?");

  private Certificates() {}

  /** Returns a context that trusts the authorities in the PEM file authorityPath, and enforces any revocation lists in that file. */
  public static SSLContext loadContext(Path authorityPath, Path keyStorePath, char[] password) throws IOException, GeneralSecurityException {
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    Set<TrustAnchor> authorities = new HashSet<>();
    List<CRL> revocationLists = new ArrayList<>();
    for (Matcher block = PEM_BLOCK.matcher(Files.readString(authorityPath, ISO_8859_1)); block.find(); ) {
      InputStream content = new ByteArrayInputStream(block.group().getBytes(ISO_8859_1));
      if (block.group(1).equals("CERTIFICATE")) {
        authorities.add(new TrustAnchor((X509Certificate) factory.generateCertificate(content), null));
      } else {
        revocationLists.add(factory.generateCRL(content));
      }
    }
    PKIXBuilderParameters parameters = new PKIXBuilderParameters(authorities, null);
    parameters.setRevocationEnabled(false); // The platform's check needs a list from each authority of a chain.
    parameters.addCertPathChecker(new RevocationChecker(revocationLists));
    TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
    trustManagers.init(new CertPathTrustManagerParameters(parameters));
    KeyManagerFactory keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keyManagers.init(KeyStore.getInstance(keyStorePath.toFile(), password), password);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
    return context;
  }

  /** Refuses a chain with a listed certificate. The lists are from a trusted file, so their signatures need no check. */
  private static final class RevocationChecker extends PKIXCertPathChecker {
    private final List<CRL> lists;

    RevocationChecker(List<CRL> lists) {
      this.lists = lists;
    }

    @Override
    public void init(boolean isForward) {}

    @Override
    public boolean isForwardCheckingSupported() {
      return true;
    }

    @Override
    public Set<String> getSupportedExtensions() {
      return Set.of();
    }

    @Override
    public void check(Certificate certificate, Collection<String> unresolvedExtensions) throws CertPathValidatorException {
      if (lists.stream().anyMatch(list -> list.isRevoked(certificate))) {
        throw new CertPathValidatorException("a revocation list has the certificate with subject=" + ((X509Certificate) certificate).getSubjectX500Principal());
      }
    }
  }
}
