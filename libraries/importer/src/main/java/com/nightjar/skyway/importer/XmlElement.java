package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import javax.xml.XMLConstants;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.helpers.DefaultHandler;

/** An XML element and its path. Names are compared without their namespaces. */
record XmlElement(String path, Element element) {
  /** Refuses a document type declaration, and with it all entities. */
  static XmlElement parseDocument(byte[] content) throws IOException {
    try {
      DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
      factory.setFeature(XMLConstants.FEATURE_SECURE_PROCESSING, true);
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      // These limits also count predefined entities such as &lt;, which cannot expand.
      factory.setAttribute("jdk.xml.maxGeneralEntitySizeLimit", "0");
      factory.setAttribute("jdk.xml.totalEntitySizeLimit", "0");
      DocumentBuilder builder = factory.newDocumentBuilder();
      // The parser's own handler prints each error to standard error before it throws.
      builder.setErrorHandler(new DefaultHandler());
      Element root = builder.parse(new ByteArrayInputStream(content)).getDocumentElement();
      return new XmlElement(root.getLocalName(), root);
    } catch (SAXException error) {
      throw RequestException.createInvalid(
          "the file is not valid XML%s: %s",
          error instanceof SAXParseException located ? " at line " + located.getLineNumber() : "",
          String.valueOf(error.getMessage()));
    } catch (ParserConfigurationException error) {
      throw new IllegalStateException("the JDK's XML parser lacks a security feature", error);
    }
  }

  String getName() {
    return element.getLocalName();
  }

  TextField getText() {
    return new TextField(path, element.getTextContent().strip());
  }

  TextField getAttribute(String name) {
    return new TextField(path + "/@" + name, element.getAttribute(name).strip());
  }

  /** Returns the text of a child, which is empty if there is no such child. */
  TextField getField(String name) {
    return findChild(name).map(XmlElement::getText).orElse(new TextField(path + "/" + name, ""));
  }

  String readName(String defaultName) {
    TextField name = getField("name");
    return name.isPresent() ? name.text() : defaultName;
  }

  /** Returns the child with this name, and refuses a second one. */
  Optional<XmlElement> findChild(String name) {
    List<XmlElement> children = listChildren(name);
    if (children.size() > 1) {
      throw RequestException.createInvalid(
          "%s has %d %s elements, expected one", path, children.size(), name);
    }
    return children.stream().findFirst();
  }

  XmlElement getChild(String name) {
    return findChild(name).orElseThrow(() -> getField(name).createError("an element"));
  }

  List<XmlElement> listChildren(String name) {
    return listChildren().stream().filter(child -> child.getName().equals(name)).toList();
  }

  List<XmlElement> listChildren() {
    List<XmlElement> children = new ArrayList<>();
    Map<String, Integer> countByName = new HashMap<>();
    for (Node node = element.getFirstChild(); node != null; node = node.getNextSibling()) {
      if (node instanceof Element child) {
        int count = countByName.merge(child.getTagName(), 1, Integer::sum);
        children.add(
            new XmlElement(
                path + "/" + child.getTagName() + (count == 1 ? "" : "[" + count + "]"), child));
      }
    }
    return children;
  }

  Stream<XmlElement> streamDescendants() {
    return listChildren().stream()
        .flatMap(child -> Stream.concat(Stream.of(child), child.streamDescendants()));
  }

  boolean hasDescendant(String name) {
    return element.getElementsByTagNameNS("*", name).item(0) != null;
  }

  void requireKnownChildren(AllowList knownChildren) {
    listChildren().forEach(child -> knownChildren.requireName(child.getName(), child.path()));
  }
}
