package quire.bucket;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Node;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** A part of a server's answer. */
record XmlElement(@Nullable Node node) {
    /** An empty body gives an element with nothing in it. A document type is refused, so that no answer can name a file or a host. */
    static XmlElement parse(byte[] body) {
        if (body.length == 0) {
            return new XmlElement(null);
        }
        try {
            var factory = DocumentBuilderFactory.newDefaultNSInstance();
            factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            DocumentBuilder parser = factory.newDocumentBuilder();
            // Or it would also print its errors.
            parser.setErrorHandler(new DefaultHandler());
            return new XmlElement(parser.parse(new ByteArrayInputStream(body)).getDocumentElement());
        } catch (IOException | SAXException | ParserConfigurationException e) {
            throw new UncheckedIOException(new IOException("the answer isn't XML: " + e.getMessage()));
        }
    }

    static String write(String name, String text) {
        return "<" + name + ">"
                + text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;") + "</" + name + ">";
    }

    boolean isNamed(String name) {
        return node != null && name.equals(node.getLocalName());
    }

    Stream<XmlElement> children(String name) {
        return Stream.iterate(node == null ? null : node.getFirstChild(), Objects::nonNull, Node::getNextSibling)
                .map(XmlElement::new)
                .filter(child -> child.isNamed(name));
    }

    /** Empty if there is no such child. */
    String text(String child) {
        return children(child)
                .findFirst()
                .map(XmlElement::node)
                .map(Node::getTextContent)
                .orElse("");
    }

    boolean isTrue(String child) {
        return Boolean.parseBoolean(text(child).strip());
    }
}
